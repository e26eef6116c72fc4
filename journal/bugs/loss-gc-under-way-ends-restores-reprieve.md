# A `gc` from before a restore must not end its protection

Here it is the client that tries again across the restore.

**Cause and fix.** This is a further case for [the entry that has both](loss-cycle-under-way-ends-restores-reprieve.md).

**Test.** [The case of this name](../../cases/storage/loss-gc-under-way-ends-restores-reprieve.py).
