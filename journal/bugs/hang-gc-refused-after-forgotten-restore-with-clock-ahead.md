# Collection is refused after a forgotten restore whose clock was ahead

**Open.** It is what remains of [a tester's find](hang-no-way-back-from-restore-with-clock-ahead.md), and a reviewer noticed it. Both are models.
After a restore with a clock 300 days ahead, every node's record of it and every catalog file are deleted, and the backup is restored again.
The site serves and loses nothing, but `gc` is refused.

**Cause.** Chunks bear stamps above the new catalog's generation, which is the sign of a catalog that has been rolled back.

**Not tried.** Raising the generation to the stores' highest stamp at the operator's first `gc`. That changes a guard of P4, and needs the collection model first.

**Test.** The case of this name, which is expected to fail.
