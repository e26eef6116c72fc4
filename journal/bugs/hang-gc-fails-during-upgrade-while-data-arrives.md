# Collection failed during an upgrade while a flock was arriving

Found by a tester, a model. The fix of `loss-gc-collects-writes-of-arriving-flock` caused it.

**Cause.** That fix gave the walk a new kind, which a storage node of 0.6.0 cannot decode.

**Fix.** With such a node in the cycle, the coordinator uses the old kind and applies the guard itself: every storage node must be
up and caught up, before and after the walk of the arriving flocks.

**Test.** `cases/hang-gc-fails-during-upgrade-while-data-arrives.py`.

**Cost.** Until the last storage node is upgraded, a cycle fails if a flock is arriving and a storage node is down or moving data.

<!-- area: storage -->
