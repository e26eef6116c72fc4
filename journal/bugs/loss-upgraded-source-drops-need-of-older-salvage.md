# An upgraded source dropped the need of an older salvage

Found by a tester (a model) of the [needs](../needs.md). Both sites were upgraded after a salvage, and the source freed the only copy while the holes were filling.

**Cause.** Holes that 0.8.0 made have no record of their job, so the destination did not name it.

**Fix.** Such holes count for every job of their project that was salvaged without such a record.

**Test.** `cases/moves/loss-upgraded-source-drops-need-of-older-salvage.py`.

**Cost.** That need lasts until all such holes of the project are closed, or the job's record is pruned.
