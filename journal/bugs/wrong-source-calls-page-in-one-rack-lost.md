# A copy's source called a page lost that was in one rack

Found by a tester, a model. The fix of `hang-gc-fails-with-a-rack-down-and-a-copy-open` caused it.

**Cause.** The link's reads presumed that a page is in two racks, which holds only for those that a transfer has brought.

**Fix.** No read of data presumes that. Only a cycle's walk of a transfer's own pins does.

**Test.** `cases/storage/wrong-source-calls-page-in-one-rack-lost.py`.

**Cost.** None.
