# Each snapshot that waits for the link must keep its own sectors

The sectors lie in blocks that have not arrived, while collection runs, and once with a salvage.

**Cause and fix.** This is a further case for [the entry that has both](wrong-waiting-snapshot-is-cut-again-later.md).

**Test.** [The case of this name](../../cases/storage/promise-waiting-snapshots-keep-their-own-sectors.py).
