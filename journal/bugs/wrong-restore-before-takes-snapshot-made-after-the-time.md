# `restore --before` believed a wrong date

**Found by** a tester (a model) of the API, projects and locks.

**How it showed.** It took a snapshot that a slow clock had dated before the time, though it was listed after one from later.

**Cause.** It ignored the order.

**Fix.** `Clocks::is_before` checks a date against the earlier snapshots and the link nodes' clocks. See [doubtful dates](../doubtful-dates.md).

**Test.** `cases/disks/wrong-restore-before-takes-snapshot-made-after-the-time.py`.

**Cost.** One call to each link node.
