# A second snapshot of an arriving flock was cut late

Found by a tester (a model) of the link. It was cut only when the link healed, and succeeded with the later writes.

**Cause.** The first snapshot kept the flock's lock while it waited for blocks.

**Fix.** A cut waits a second, and then [stores what it lacks](../open-cuts.md) and gives up the lock.

**Test.** `cases/disks/wrong-second-snapshot-of-arriving-flock-is-cut-late.py`, and `cases/storage/promise-waiting-snapshots-keep-their-own-sectors.py`.

**Cost.** The second cut can still be late by that second.
