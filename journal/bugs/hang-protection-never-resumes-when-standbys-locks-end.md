# Protection did not resume when a standby's locks ended

**Found by** a tester (a model) of the API, projects and locks.

**How it showed.** Locked copies filled the quota, and stayed after their locks had ended.

**Cause.** A standby took a turn only when its flock's record changed.

**Fix.** It also takes one in each interval while locks hold pruning back.

**Test.** `cases/homes/hang-protection-never-resumes-when-standbys-locks-end.py`.

**Cost.** One reading transaction in each such interval.
