# A backup from before a salvage restored a damaged snapshot

A tester (a model) found it by crossing salvage with other features on three sites.

**How it showed.** A site was backed up while a snapshot arrived, salvaged it, collected and was restored. The source returned whole, but the snapshot never was.

**Cause.** The salvage unpinned the pages that the destination's own folds had written, which no other site has.

**Fix.** The snapshot [keeps its former roots](loss-restore-brings-back-holes-that-can-no-longer-fill.md), and the writes that its cut had left out. So it does when those writes are added.

**What is left.** A flock's present state keeps none. As after any fold and `gc`, a restore can find it damaged, and the operator goes back to a snapshot.

**Test.** The case of this name.
