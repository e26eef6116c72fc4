# A cut between two storage nodes failed every cycle

Found by the record tester, a model. Both were up, and `gc` freed nothing.

**Cause.** Each retry enlisted both again.

**Fix.** A node that fails the walk twice is left out of the next attempt.

**Test.** `a_node_that_keeps_failing_the_walk_is_left_out`.

**Cost.** Two failed walks in each cycle, and that node does not sweep.

A second reader found that the quick test covers only part of the cause, so `cases/storage/hang-gc-fails-while-two-nodes-are-cut-apart.py` stays too.
