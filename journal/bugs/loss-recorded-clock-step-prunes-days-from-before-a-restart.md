# A recorded step pruned days from before a restart

**Found by** a tester (a model) of the fixes to pruning and fences.

**How it showed.** After a restart, a step forward made `--keep-daily 3` delete a real day's snapshot.

**Cause.** Steps were measured only from that snapshot's own stamp, which was of another process.

**Fix.** A later process's steps count from its first stamp.

**Test.** `cases/moves/loss-recorded-clock-step-prunes-days-from-before-a-restart.py`.

**Cost.** None measured.
