# An export failed under a folder that cannot be listed

Found by the tester "edges", a model. The fix for `loss-export-to-full-share-reports-success` caused it. An export into a new folder under a drop box fetched everything and then failed.

**Cause.** It syncs every folder that gained an entry, and opening one for that needs the right to read it.

**Fix.** The whole file system is synced instead. At first such a folder was left unsynced, so a power cut could lose the export's name.

**Test.** `cases/disks/promise-export-fails-in-write-only-folder.py`, which needs another account.

**Cost.** Such an export waits for other programs' writes too.
