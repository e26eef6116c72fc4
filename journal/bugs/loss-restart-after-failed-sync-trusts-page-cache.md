# A restart after a failed sync trusted the page cache

Found by the tester "assumptions", a model.

**How it showed.** After a thin pool had filled and been grown, an import was confirmed with chunks that no disk held.

**Cause.** After a failed write-back ext4 keeps the pages and calls them clean. Recovery synced, which wrote nothing, and indexed
what it read from memory.

**Fix.** Recovery drops a pack's cached pages after the sync, and so replays what the disk holds.

**Test.** `cases/storage/loss-restart-after-failed-sync-trusts-page-cache.py`, which needs root.

**Cost.** A start reads the tail of the log, up to 1 GiB a disk, from the disk. Not measured.
