# `ok-to-stop` ignored a node that refused journals

Found by a tester (a model) of storage and live disks. It passed, and guests' writes then failed with `ENOSPC`.

**Cause.** It asked only which nodes had room for chunks. Journals have their own limit.

**Fix.** It asks each node's journal service, which answers by the test that it applies to a new segment.

**Test.** [The case](../../cases/catalog/wrong-ok-to-stop-ignores-node-that-refuses-journals.py).

**Cost.** One more call to each storage node for each `ok-to-stop`.
