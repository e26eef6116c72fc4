# `site unpair --force` failed beside many schedules

Found by a tester (a model) of size and load. With 1,000 schedules it failed after two minutes, and blamed the catalog.

**Cause.** One transaction read every job and schedule, and lost each race with their turns.

**Fix.** One transaction ends the pairing and the unscheduled jobs with that site. Each schedule and scheduled copy then has its own. The case took 4.3 s, in one run on a busy machine.

**Test.** `cases/homes/hang-forced-unpair-fails-beside-many-schedules.py`.

**Cost.** Unpairing is no longer atomic. One that is interrupted must be run again.
