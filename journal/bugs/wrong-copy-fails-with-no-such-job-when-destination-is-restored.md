# A copy failed with "no job" when its destination was restored

A tester (a model) found it. It should have ended as `unknown`.

**Cause.** A letter waited across the restore, and its report then looked for the job in the restored catalog.

**Fix.** The transaction that reports checks the letter's epochs again.

**Test.** The case of this name.
