# A confirmed lock must outlast a catalog that dies at once

It checks that a lock is confirmed only once enough nodes have stored it.

**Cause and fix.** This is a further case for [the entry that has both](loss-lock-is-forgotten-after-passing-full-disk.md).

**Test.** [The case of this name](../../cases/catalog/loss-lock-dies-with-the-catalog-that-confirmed-it.py).
