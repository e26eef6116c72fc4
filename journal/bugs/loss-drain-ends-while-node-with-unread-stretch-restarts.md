# A drain ends if its node restarts with a stretch of its log unread

**Open.** Found by a tester, a model. It is what [a fix](loss-drain-leaves-unreplayed-stretch-behind.md) leaves. A plain `node remove` then loses a chunk of which that stretch had the only copy.

**Cause.** `drain --wait` goes by the nodes that answer, and `node remove` does not check for such a stretch.

**No further fix was tried.** `remove` could refuse while the node reports partitions to hand over.

**Test.** The case of this name.
