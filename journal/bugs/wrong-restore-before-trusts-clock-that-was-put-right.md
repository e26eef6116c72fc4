# `restore --before` trusted a clock that was later put right

**Found by** a tester (a model) of the fixes to pruning and fences.

**How it showed.** A node came up an hour behind, and a snapshot from ten minutes after the time was restored.

**Cause.** Only earlier stamps were asked.

**Fix.** After a restart, a later step forward counts against the date.

**Test.** `cases/disks/wrong-restore-before-trusts-clock-that-was-put-right.py`.

**Cost.** None measured.
