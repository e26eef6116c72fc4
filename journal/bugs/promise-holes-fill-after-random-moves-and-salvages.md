# Random moves and salvages among three sites must leave no hole

It mixes them with deletions, unpairing, a restore and collection. `SEED` picks another run.

**Cause and fix.** This is a further case for [the entry that has both](../needs.md).

**Test.** [The case of this name](../../cases/moves/promise-holes-fill-after-random-moves-and-salvages.py).
