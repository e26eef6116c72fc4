# With its source away, an arriving disk that had holes took no more writes

A tester (a model) found it.

**How it showed.** A salvaged flock was moved on, and its source went down. After 63 MiB, a write of whole blocks got no answer.

**Cause.** Each fold closed the holes under its writes by rewriting the mask's leaves, which had not arrived. A read of what had been written needed them too.

**Fix.** Such a fold [patches the mask](../folds-without-the-link.md), as it does the disk's own map. A write to part of a block whose marks have not come stays in the journal. Filling, or a salvage, puts the patches into the leaves.

**Cost.** `missing_bytes` does not fall with those writes until the disk has arrived.

**Test.** The case of this name. The tests of a second salvage in `crates/tree/tests/holes.rs` now run with and without such patches.
