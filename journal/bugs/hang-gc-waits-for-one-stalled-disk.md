# One stalled disk stopped all collection

Found by the storage tester, a model. With one node's file system frozen, `gc` never returned.

**Cause.** A cycle waits for a node as long as it is up and answers pings, and it does both from memory.

**Fix.** `node/src/fitness.rs` has a node count as down while it cannot store. A trial write that takes over 20 s makes
it count as down, and the cycle goes on without it and names it.

**Test.** `cases/storage/hang-gc-waits-for-one-stalled-disk.py`. `gc` ended after 21 s.

**Cost.** A node whose disk takes over 20 s for a sync is down until it returns.
