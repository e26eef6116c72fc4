# A full node kept a site from settling, and cycles failed

Found by a tester of the fixes, a model. The fix of `promise-gc-sweeps-copy-whose-page-is-on-a-stand-in` caused it.

**Cause.** A site settled only once no node owed a copy, and a full node is owed some until collection makes room.

**Fix.** Copies that are due to full nodes do not count. The ballot's model has that rule, with one full owner.

**Test.** `cases/storage/hang-full-node-keeps-site-unsettled-and-gc-fails.py`.

**Cost.** With two of a page's owners full, a site can settle while one node has its only copy, which took
[another fix](promise-gc-sweeps-copy-whose-owners-are-full.md). A site with a storage node of 0.6.0 does not settle, nor one in which a node lacks a chunk that no other can read.
