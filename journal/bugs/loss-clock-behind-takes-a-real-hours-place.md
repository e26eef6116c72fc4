# A clock that was set back took a real hour's place

**Found by** a tester (a model) of the API, projects and locks.

**How it showed.** After snapshots at 10:30 and 11:30 and one misdated 10:40, `--keep-hourly 24` deleted the first.

**Cause.** Dates under two hours out of order were excused. That had been chosen for days.

**Fix.** No disorder is excused, for any period. See [doubtful dates](../doubtful-dates.md).

**Test.** `cases/disks/loss-clock-behind-takes-a-real-hours-place.py`.

**Cost.** A few more snapshots stay after a small step.
