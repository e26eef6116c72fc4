# Copies that a caller had called done passed the quota of jobs

Found by a tester of the fixes, a model. Four copies went on under a quota of one.

**Cause, fix and test.** Those of [the copy that never arrived](leak-copy-called-done-pins-its-data-for-good.md). No caller can call a copy done any more.

<!-- area: tenants -->
