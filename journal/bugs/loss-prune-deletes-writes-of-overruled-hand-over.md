# `prune` deleted the writes of an overruled hand-over

**Found by** a tester (a model) of plans and protection.

**How it showed.** A failover overruled a hand-over that its destination never heard of. The last writes were only in `move-…`, which `prune` deleted.

**Cause.** The hand-over had removed the disks, so there was nothing to fence.

**Fix.** `give_way` lists that snapshot again as `fenced-…` unless it had reached the new home, and records a `fence` job that names it. Promoting an earlier snapshot at the source likewise saves it as `before-promote-…`.

**Test.** `cases/homes/loss-prune-deletes-writes-of-overruled-hand-over.py`.

**Cost.** One more snapshot, also if the flock had gone on safely to a third site that is later restored.
