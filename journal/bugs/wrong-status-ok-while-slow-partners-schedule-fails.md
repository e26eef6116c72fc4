# A standby was `ok` while its slow partner's schedule failed

**Found by** a tester (a model) of the API, projects and locks.

**How it showed.** With a round trip of 2.2 s, the standby stopped naming the schedule.

**Cause.** An answer that missed its 2 s counted as one with no faults.

**Fix.** `status` asks a partner that is not cut off once more, for 3 s, and names it if it is still silent.

**Test.** The case of this name.

**Cost.** `status` can take 3 s longer, and is not `ok` while a partner's catalog is down.
