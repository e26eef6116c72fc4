# A restored flock pinned chunks that had been collected

Found by the operator tester, a model. `status` was healthy, and a new snapshot of the flock was acknowledged but could
not be read.

**Cause.** A restore trusted that all that the backup pinned was still stored.

**Fix.** It records a loss, so every snapshot and present state is surveyed, and `status` is not healthy until that is
done.

**Test.** `cases/catalog/wrong-snapshot-after-restore-unreadable.py`.

**Cost.** One survey of the site after each restore; not measured.
