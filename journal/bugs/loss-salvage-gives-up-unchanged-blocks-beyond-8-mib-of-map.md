# A salvage gave up unchanged blocks beyond 8 MiB of changed map

**Found by** the reviewer of 0.10.0's promises (a model), from the limits.

**How it showed.** One block changed under each of 560 long leaves, and the flock moved at a deadline. A salvage made holes of 497 MB, where 2.3 MB had changed.

**Cause.** The source's one reply stopped at 8 MiB, and did not say so. Only a move without rounds had brought more beforehand.

**Fix.** The reply says whether it is complete. The rest crosses under the cap, and `move` returns after it. See [the decision](../maps-before-a-hand-over.md#what-testers-then-broke).

**Test.** The case of this name.
