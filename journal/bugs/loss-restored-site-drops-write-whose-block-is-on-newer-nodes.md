# A restored site dropped writes whose blocks were on newer nodes

Found by a tester, a model. `restore` gave up flushed writes to parts of blocks that only nodes newer than the backup had.

**Cause and fix.** See [proof of absence](../proof-of-absence.md#what-a-tester-found).

**Test.** The case of this name.
