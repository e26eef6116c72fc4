# A lost chunk that a fold missed was not fetched while a node was down

Found by a tester of the fixes, a model. Every snapshot failed after a guest wrote one sector of the block.

**Cause.** Only reads had the site look into a chunk that was presumed absent.

**Fix.** So do folds, also those that carry the write over, and fences.

**Test.** `cases/storage/hang-fold-does-not-fetch-lost-chunk-while-a-node-is-down.py`.

**Cost.** Such a disk's map is checked again after each fold, until it is mended.
