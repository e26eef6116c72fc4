# Large writes kept a full site from freeing space

Found by a tester (a model) of storage and live disks. With one node full and one down, 50 cycles of `gc` freed nothing.

**Cause.** To move the hold of a disk's large writes, each chunk needed two copies. The second had to go to the full node.

**Fix.** Large writes are [journalled whole](../one-path-for-writes.md), which has the cost. They open no hold.

**Test.** [The case](../../cases/storage/hang-large-write-keeps-full-site-from-freeing-space.py).
