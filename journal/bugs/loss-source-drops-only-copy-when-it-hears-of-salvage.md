# A source dropped the only copy when it heard of a salvage

Found by a tester (a model) of the link. The flock had been removed at the source after its move, and its holes never filled.

**Cause.** The job's pin gave way to the snapshot that it had sent, which was gone.

**Fix.** The pin passes to a [need](../needs.md), which no deletion touches.

**Test.** `cases/moves/loss-source-drops-only-copy-when-it-hears-of-salvage.py`, and `crates/flock/src/transfer/needs_model.rs`.

**Cost.** `rm` at the source frees that data only once the holes are filled or deleted.
