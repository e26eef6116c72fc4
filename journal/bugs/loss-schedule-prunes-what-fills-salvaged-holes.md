# A schedule pruned the snapshot that would have filled a salvaged clone

Found by the salvage tester, a model. A clone ran on a scheduled copy that was still arriving, and was salvaged. When the
source returned, the job ended, and its schedule pruned that snapshot within seconds, long before a capped link had filled the holes.

**Cause.** Only the job pinned the snapshot, and its source was told no more than that it had failed.

**Fix.** The destination's report says that it salvaged. The source then takes the snapshot from its schedule, and lists it again
if it had been pruned. It does the same when an unpairing ends the copy, since nobody is left to say.

**Cost.** Unpairing in the middle of a scheduled copy leaves one snapshot for the operator to delete.
