# One read error after a failed sync cost the catalog its cached pages

Suspected by a tester, a model, from [the fix for failed syncs](loss-catalog-restart-after-failed-sync-trusts-page-cache.md). Another ran that case with the first read of the
file failing at each restart. The catalog did not come back, in two runs of two.

**Cause.** If reading a stretch of 8 MiB failed, all of it was still dropped from the cache, and none was written back.

**Fix.** Each block is read by itself, and once more if that fails. All that were read are written back where the disk differs.

**Test.** `cases/catalog/loss-read-error-after-failed-sync-drops-catalog-pages.py`, which needs root.

**Cost.** One more system call for every 4 KiB of the file at a start. Not measured.
