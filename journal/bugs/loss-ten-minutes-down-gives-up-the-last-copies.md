# After ten minutes the layout gave up the last copies

Found by a tester, a model. One owner missed an import, and the other two went down before it had caught up. Ten minutes later the site
called the snapshot lost, and a plain `node remove` forgot both nodes. 0.6.0 has it too.

**Cause.** A node was given up if any other owner remained, even one that was behind. `node remove` asked only whether it was in the layout.

**Fix.** A node is given up only if each of its partitions keeps two owners that are not empty, or one that has caught up since it started.
A plain `node remove` refuses a storage node that was not drained, until its copies have been made again and nothing is damaged.
`status` says to start nodes that are down before removing what is damaged.

**Test.** `two_owners_are_not_both_given_up_while_the_third_is_behind` in `crates/site/src/tests/membership.rs`.

**Cost.** If a node restarts while two that share a partition with it are down,
[neither is replaced by itself](hang-restart-beside-two-dead-nodes-ends-repair-and-sweeping.md).

**What is left.** [An owner that was paused or cut off](wrong-snapshot-called-lost-while-given-up-nodes-have-it.md) is not known to be behind.

<!-- area: storage -->
