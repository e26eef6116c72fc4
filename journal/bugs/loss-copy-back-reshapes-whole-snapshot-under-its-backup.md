# A copy back reshaped a whole snapshot under its backup

A tester (a model) found it by crossing salvage with other features on three sites.

**How it showed.** West salvaged and filled a copy, and sent it back to east. After a `gc`, east's earlier backup restored the snapshot as damaged.

**Cause.** A copy with the same bytes replaces a snapshot's roots, which is how it mends one. The old pages were then collected.

**Fix.** The snapshot [keeps its former roots](loss-restore-brings-back-holes-that-can-no-longer-fill.md).

**Test.** The case of this name.
