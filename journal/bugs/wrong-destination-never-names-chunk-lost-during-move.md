# A destination listed no damage when its source lost a chunk of a moved flock

Found by a model that looked for [the same mistake](wrong-restore-never-names-arriving-flock-that-both-sites-collected.md) without a restore. The job stalled, and the destination's `status` named only the job.

**Cause and fix.** As in that bug: see [the design](../stuck-arrivals.md).

**Test.** The case of this name. It also shows that the present state leaves the list once the guest has written over the block, and the snapshot after an import.
The guest writes the whole 4 MiB around the block. After only the 1 MiB from the block on, the state stayed listed: as in any survey, it counts as damaged while its map leads to the chunk.
