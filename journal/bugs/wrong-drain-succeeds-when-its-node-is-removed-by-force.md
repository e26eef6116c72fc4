# A drain succeeded when its node was removed by force

**Found by** a tester (a model) of storage. `node drain --wait` said `drained` with two copies of each chunk in reach.

**Cause.** It took a node that `status` no longer listed for drained.

**Fix.** It fails, and says that the node was removed.

**Cost.** It also fails if a safe removal comes within half a second of the drain's end.

**Test.** The case of this name.
