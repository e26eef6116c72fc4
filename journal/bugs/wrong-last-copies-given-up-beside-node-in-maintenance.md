# The last copies were given up beside a node in maintenance

Found by a tester, a model, in [an earlier fix](loss-ten-minutes-down-gives-up-the-last-copies.md). One owner was off for maintenance during
an import, and the other two were then down for ten minutes. Both were given up, and the snapshot was called lost. After `node drain`,
a plain `node remove` forgot them.

**Cause.** An owner that was down counted as caught up, since it is marked as behind only when it starts. `node remove` took any draining
node outside the layout for drained, although nothing had moved off it.

**Fix.** Only owners that are up count when a node is given up. A draining node is spared the check for last copies only if it answers
that it has no chunks. Being up would not do, since a node that has just returned has yet to hand its chunks over.

**Tests.** `two_owners_are_not_given_up_while_the_third_is_off_for_maintenance` and
`draining_a_node_that_was_given_up_frees_it_only_once_it_has_handed_over`, in `crates/site/src/tests/membership.rs`.

**Cost.** While anything is damaged or a lost node's copies are being made again, a node that was drained and then stopped must be started
before a plain `node remove` takes it.

<!-- area: storage -->
