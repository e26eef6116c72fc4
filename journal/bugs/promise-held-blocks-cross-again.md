# Blocks that the destination holds in another order cross again

**Open.** Shown by the tester "history", a model. A disk with the same 4 KiB blocks as one at the destination,
in another order, crosses whole. The brief speaks of blocks.

**Cause.** Sites look data up by chunk. A held block is sought only at the same place of a related disk, or beside the same neighbours.

**Why it is not fixed.** Finding a block anywhere takes an index of every block that a site holds, with its own placement, repair and collection.
That is a new feature. No byte is wrong or lost.

**Test.** `cases/promise-held-blocks-cross-again.py`, expected to fail.
