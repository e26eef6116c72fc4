# A project that had been set to `none` never borrowed a schedule

**Found by** a tester (a model). After an evacuation, a new flock had no schedule.

**Cause.** `--protect none` and an unpairing left a record for good, and a project borrows only if it has none.

**Fix.** The record goes once it has reached every flock, and no flock here would lend its schedule.

**Test.** The case of this name.
