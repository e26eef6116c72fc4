# The command line of 0.5.0 cannot export a disk that a later release has written to

**Open.** Found by a tester, a model. The export fails, saying that a chunk "is not a valid map page for this release". The snapshot is sound, and a later command line exports it.

**Cause.** The command line reads a disk's map itself, and 0.6.0 added a kind of page that 0.5.0 does not know.

**Why it is not fixed.** 0.5.0 cannot be changed. The site would have to rewrite each such map for it, which is code only for an old program. Nothing was tried.

**Test.** `cases/promise-last-releases-export-fails.py`, expected to fail.

<!-- area: disks -->
