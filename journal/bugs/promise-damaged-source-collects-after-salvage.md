# A source that has lost a chunk must still free what it sent

A need that waited for every hole to fill would never end, and its pin on a damaged map would stop collection.

**Cause and fix.** This is a further case for [the entry that has both](../needs.md).

**Test.** [The case of this name](../../cases/storage/promise-damaged-source-collects-after-salvage.py).
