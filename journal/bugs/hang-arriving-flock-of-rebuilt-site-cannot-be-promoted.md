# A flock that was arriving at a rebuilt site could not be promoted

**Found by** a tester (a model) of recoveries.

**How it showed.** Its `confirm` job asked for `promote --force`, which was refused for lack of a complete copy until all of the flock had come.

**Cause.** A promotion kept the present state by way of a snapshot, and so only if that was whole.

**Fix.** Such a flock is confirmed with its disks as they are, as its `confirm` job would have done.

**Test.** The case of this name.
