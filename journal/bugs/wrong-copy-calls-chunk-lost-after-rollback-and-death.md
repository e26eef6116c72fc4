# A copy called a chunk lost after a rollback and a death

What was left of `wrong-stored-chunk-reported-absent`, which a model found. Nothing was deleted, and the copy went on once the dead node was back.

**Cause.** Transfers and disks presume that a chunk is absent once the nodes that have not denied it are too few to have confirmed it.
They gave the same error for that as for a certain loss.

**Fix.** A presumed absence is `ReadError::Unfound`, which names the nodes that were not heard. It comes as quickly as before, and still
sends a caller to the other site. Only `Missing` says that no good copy is left, calls a disk's journal damaged, or ends a copy after a restore.

**Failed attempt.** Certainty for every read [stalled guests with one node down](hang-writes-to-arriving-disk-stall-with-one-node-down.md).

**Test.** `cases/storage/wrong-copy-calls-chunk-lost-after-rollback-and-death.py`, and `assert_not_called_absent` in `crates/site/src/tests/stand_ins.rs`.

**Cost.** A disk whose last writes lie over a chunk that really is lost counts as damaged only once that chunk's nodes are all up or
replaced. Until then its `stop` is unavailable. Fences and imports wait up to 2 s for a slow node before they call a chunk unfound.
