# After a failed sync, the catalog built on pages that no disk held

Found by a tester of the operator's tools, a model. A thin pool filled for a moment, the voter exited and was started again, and all worked. At the next
clean reboot its file was corrupt. With one voter, or three on one pool, the whole catalog was gone.

**Cause.** As [for the packs](loss-restart-after-failed-sync-trusts-page-cache.md), whose fix missed the catalog: the kernel keeps the pages of a failed write
and calls them clean. The check at opening passed the failed commit, and later commits overwrote the last good one.

**Fix.** Before the file is opened, each stretch is read, dropped from the cache and read again. Any page that then differs or cannot be read is written back, and the file is synced.

**Not chosen.** Only dropping the cache: the tester saw those pages give I/O errors, and the file set aside. Rewriting every page: a full disk that copies on write would keep the node from starting.

**Test.** `cases/catalog/loss-catalog-restart-after-failed-sync-trusts-page-cache.py`, which needs root.

**Cost.** A catalog node reads its whole file from the disk as it starts. Not measured.
