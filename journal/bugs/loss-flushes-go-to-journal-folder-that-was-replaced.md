# Flushes went to a journal folder that had been replaced

**Found by** the tester of guests' disks and storage (a model).

**How it showed.** The folder was swapped for a copy under the only node. After a clean restart, 8 of 8 flushed blocks read as older bytes.

**Cause.** Segments, parts and the flush log were written through descriptors that nobody compared with their paths.

**Fix.** Each keeps an `Anchor`, which is checked after every append and sync. A log that fails the check has its flushes synced into the segments. See [the decision](../files-that-are-away.md).

**Test.** The case of this name, and `no_flush_rests_on_a_log_that_was_deleted_under_its_node`.

**Cost.** One `statx` for each append, and two for a flush.
