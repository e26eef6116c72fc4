# With the link cut, very many scattered writes stall an arriving disk

**Open.** Found by a tester, a model. After about 770,000 separate writes of whole blocks, or 3 GB, the next got no answer. The manual says that such writes go on. 0.6.0 does the same.

**Cause.** A fold adds [patches](../patches.md) to the map's top page. Past 1,536 of them, with 512 changes each, it must push some into leaves, which have not arrived.
Folds then fail, and writers wait at 64 MiB.

These were weighed, and none was built:

| Option | Why not |
|---|---|
| Allow the 2,000 patches that a top page has room for | It puts the stall off by under a third |
| A tree of patches | A new format of map, which nodes and sites of 0.6.0 could not read |
| Let the journal grow | A host keeps every unfolded write in memory, so a stall of one disk would become the loss of its agent |
| Fetch every leaf before the hand-over | It adds to every move's time, in proportion to the flock's size |

**Test.** `cases/hang-scattered-writes-stall-arriving-disk.py`, expected to fail. It writes zeroes, to need no space, and stalled after 1,022,592.
