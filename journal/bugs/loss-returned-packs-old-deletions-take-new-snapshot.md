# The old deletions in returned packs took a new snapshot

**Found by** a tester (a model).

**How it showed.** Packs of the node's earlier store were put into its new one. A snapshot that had been saved since was lost.

**Cause.** Their numbers were higher than the checkpoint's, so they were replayed as the log, with their deletions.

**Fix.** A store knows its own packs by their salts, and any other is only read for its chunks. A replay also passes over a deletion whose stamp is below its chunk's. See [the decision](../files-that-are-away.md).

**Test.** The case of this name, and `another_stores_deletions_are_not_replayed`.
