# `restore --before` ignored the order while a clock stayed behind

**Found by** a tester (a model) of the fixes to pruning and fences.

**How it showed.** It took a snapshot that followed one dated after the time.

**Cause.** It took the clock's present setting for right.

**Fix.** It does so only if the clock has come back to an earlier setting.

**Test.** `cases/disks/wrong-restore-before-ignores-order-while-clock-stays-behind.py`.

**Cost.** After a clock is set back for good, it goes back further by that step while snapshots from before it remain.
