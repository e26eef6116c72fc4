# A node that could not dial out failed every cycle

Found by the history tester, a model. One storage node answered calls but could make none. Every `gc` failed, and
nothing was freed.

**Cause.** A cycle enlisted whoever answered, up or not. That node then failed the walk, in which it must call its
peers, and each retry enlisted it again.

**Fix.** A node that stays down for 2 s after it answers takes no part. One that is up but fails the walk twice, as with
a cut between two nodes, is left out of the next attempt.

**Test.** `cases/storage/hang-gc-fails-while-a-node-cannot-dial-out.py`, and `a_node_that_keeps_failing_the_walk_is_left_out`.

**Cost.** A cycle takes 2 s longer while such a node exists.
