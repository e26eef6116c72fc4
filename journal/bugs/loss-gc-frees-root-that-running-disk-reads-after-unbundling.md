# A running guest read from a root that `gc` had freed

A tester (a model) found it by crossing bundles with snapshots and collection.

**How it showed.** With no fault, a guest's reads hung after a snapshot and a `gc`.

**Cause.** A cut with no new write still took worn bundles apart, and committed a new root at the old position. The host tells a new root by its position, so it kept the old one, which nothing pinned.

**Fix.** A fold that covers no write keeps its parent's root.

**Rejected.** Taking up any root at the same position: a record that was read earlier could then put an old root back.

**Test.** The case of this name.
