# A mended flock was listed as damaged again, for good

Found by a tester of the fixes, a model, in a site of 120 flocks.

**Cause.** [The loop that keeps the record current](wrong-status-lags-behind-a-damaged-flock.md) examined the flock, surveyed all others, and then saved what it had seen. Meanwhile the
other loop had mended the flock, deleted the record and gone to sleep.

**Fix.** A look is saved only over the record that it began with, and the mending loop wakes when a record appears.

**Test.** `cases/storage/wrong-mended-flock-is-marked-damaged-for-good.py`.

**Cost.** One more catalog read for each damaged flock.
