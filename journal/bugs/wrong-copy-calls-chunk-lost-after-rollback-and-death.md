# A copy calls a chunk lost after a rollback and a death

What is left of `wrong-stored-chunk-reported-absent`. It is open. Nothing is deleted, and the copy goes on once the dead node is back.

**Cause.** Transfers and disks presume that a chunk is absent once the nodes that have not denied it are too few to have confirmed it.

**Tried.** Certainty for every read [stalled guests with one node down](hang-writes-to-arriving-disk-stall-with-one-node-down.md), and was
undone. A fix would have each caller say whether it expects the chunk to be there.

**Test.** `cases/wrong-copy-calls-chunk-lost-after-rollback-and-death.py`, expected to fail.
