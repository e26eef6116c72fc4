# `prune` kept a damaged snapshot and deleted the sound one

Suspected by a model, and then reproduced. With the newer of two snapshots named as damaged by `status`, `prune --keep-last 1` deleted the older.
It did the same for the first round of a move, which the move may delete.

**Cause.** The rules counted every committed snapshot.

**Fix.** `prune` deletes only what the rules would also delete if those snapshots were left out. Damaged ones still age out as before, since they may yet be mended.

**Not changed.** Schedules, whose count must fit a quota. They always keep the standby's newest complete snapshot.

**Test.** The case of this name.

**Cost.** Up to twice as many snapshots stay meanwhile. Damage that no read, `verify` or scrub has met is not allowed for.
