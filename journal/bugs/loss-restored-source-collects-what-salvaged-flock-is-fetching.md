# A restored source swept what was filling holes

Found by a tester (a model) of the link. The first `gc` after the restore took nearly all of the flock's flushed writes.

**Cause.** The restored site asked only about open transfers, and a salvage closes its transfer.

**Fix.** It asks the same question as a [need](../needs.md) does, whose answer includes holes.

**Test.** `cases/moves/loss-restored-source-collects-what-salvaged-flock-is-fetching.py`, and `crates/flock/src/transfer/needs_model.rs`.

**Cost.** The restored site sweeps nothing until those holes are filled or deleted, unless it proves that it no longer has their maps.
