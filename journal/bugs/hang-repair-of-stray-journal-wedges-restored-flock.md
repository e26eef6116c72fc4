# The repair of a stray journal kept a restored flock from launching

Found by a tester (a model) of restores. A node returned with a segment that only the backup listed, and that named collected chunks.

**Cause.** The repair copied the names into a new segment, which no longer counted as from a backup. The missing chunks were then damage.

**Fix.** Writes are [no longer journalled by name](../one-path-for-writes.md). The repair of such a journal from a backup of 0.8.0 reads the chunks first, and copies the bytes as far as they go.

**Test.** [The case](../../cases/storage/hang-repair-of-stray-journal-wedges-restored-flock.py).
