# A salvage made holes of blocks that 0.9.0 had joined

**Found by** the tester of the operator's tools and the catalog (a model).

**How it showed.** A guest had written under 0.9.0. After the upgrade, a move and a salvage, 12 to 31 blocks that nobody wrote were holes.

**Cause.** That release's folds joined neighbouring slices in one chunk, changed or not. The destination cannot make such a chunk again, or tell which of its blocks are the basis's.

**Fix.** While a move's basis is from an earlier release, the source compares the changed ranges with it, and the chunks with an unchanged block cross before `move` returns. See [the decision](../maps-before-a-hand-over.md#what-testers-then-broke).

**Test.** The case of this name.

**Cost.** Such a move returns only after the source has read what changed and the basis under it. Its guests start as early as before.
