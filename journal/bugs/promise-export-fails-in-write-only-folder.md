# An export failed under a folder that cannot be listed

Found by the tester "edges", a model. The fix for `loss-export-to-full-share-reports-success` caused it. An export into a new folder under a drop box fetched everything and then failed.

**Cause.** It syncs every folder that gained an entry, and opening one for that needs the right to read it.

**Fix.** Such a folder is left unsynced.

**Test.** `cases/promise-export-fails-in-write-only-folder.py`, which needs another account.

**Cost.** A power cut straight after such an export can lose its folder's name.
