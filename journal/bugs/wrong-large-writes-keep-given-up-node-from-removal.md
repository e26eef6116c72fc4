# Large writes kept a dead node from being removed

Found by a tester (a model) of storage and live disks. `node remove` said that a fully repaired node might have last copies.

**Cause.** A departure noted every hold that does not expire. That of a disk's large writes kept its name for as long as the guest wrote.

**Fix.** Large writes are [journalled whole](../one-path-for-writes.md), which has the cost. They open no hold.

**Test.** [The case](../../cases/storage/wrong-large-writes-keep-given-up-node-from-removal.py).
