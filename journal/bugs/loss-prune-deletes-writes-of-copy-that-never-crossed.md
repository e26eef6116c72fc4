# `prune` deleted writes whose copy had never crossed

**Found by** a tester (a model) of plans and protection.

**How it showed.** A fenced site made no `fenced-…`, because a copy that had been given up held its state. `prune` later deleted that.

**Cause.** The fence asked whether any snapshot held the state, and not whether the new home had got it.

**Fix.** `give_way` notes whether the last snapshot had reached the new home. The fence saves the state unless it had, and the promotion is not known to have left it out. Asking only when the fence ends would be too late, since a copy can finish once the link is back.

**Test.** `cases/moves/loss-prune-deletes-writes-of-copy-that-never-crossed.py`.

**Cost.** A `fenced-…` may repeat another snapshot. They share their chunks.
