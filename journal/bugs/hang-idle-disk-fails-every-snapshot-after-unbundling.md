# Snapshots failed after bundles were taken apart

A tester (a model) found it by crossing bundles with snapshots and collection.

**How it showed.** With no fault, every snapshot of an idle disk failed.

**Cause.** A cut with no new write still took worn bundles apart, and committed a new root at the old position. The host tells a new root by its position, so it kept the old one, which nothing pinned.

**Fix.** A fold that covers no write keeps its parent's root.

**Rejected.** Taking up any root at the same position: a record that was read earlier could then put an old root back.

**Test.** The case of this name.
