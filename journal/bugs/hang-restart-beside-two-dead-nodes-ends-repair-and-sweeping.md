# A restart beside two dead nodes ended repair and sweeping

Found by a tester, a model. It came from [an earlier fix](loss-ten-minutes-down-gives-up-the-last-copies.md), and was in no release.
Two of six storage nodes died and a third restarted. Ten minutes later no node swept, and `status` still said that repair runs by itself.

**Cause.** The first dead node was given up because the second counted as an owner. The second was kept, so the move waited for it,
and the nodes in that move did not sweep.

**Fix.** Only owners that are up count, so neither is given up and no move begins. `status` asks the planner's rule which of the nodes that
are down would be kept. It says that repair waits for those, and names `node remove --force`.

**Test.** `two_owners_are_not_both_given_up_while_the_third_is_behind` in `crates/site/src/tests/membership.rs`. It used to demand that
exactly one is given up. It now demands that neither is, and checks the advice.

**Cost.** No partition of the two is copied elsewhere until the operator acts. The same holds for three owners of one partition that are
all down. A move that began before the restart still waits for the node that is kept, as any move waits for an owner that is down.

<!-- area: storage -->
