# Blocks that the destination holds in another order crossed again

Shown by the tester "history", a model. A disk with the same 4 KiB blocks as one at the destination, in another order, crossed whole.

**Cause.** Sites look data up by chunk. The [search for moved blocks](../moved-blocks.md) looked only in a disk's basis, which such a disk lacks, and only up to 1 Gbit/s.

**Fix.** A link node names up to four other disks that both sites hold, and the source searches each as it would a basis. Both that search and the table of sent blocks now work at any rate.
The case's second disk costs 1% of its size.

**What lost.** An index of all blocks, as before. Choosing a basis by a sample of blocks when the transfer is planned was ruled out on paper: samples of a few MiB from two disks of 100 GB
almost never meet, while the search's samples grow with what it has sent.

**What is left.** A site with many disks may have the blocks in a fifth, or in one that the source lacks. What crosses before the first find is not saved, and boot sets and guests' reads are not searched.
`cases/moves/promise-blocks-that-only-the-destination-holds-cross-again.py` shows the second.

**Test.** The case, and `crates/link/tests/held.rs`, which also takes the path of a fast link.

**Cost.** None of it was timed. A disk's first task at each node waits a round trip more, if the destination has other disks. The source reads 4 MiB of each lender, and 4% as much as it sends.
On a fast link it hashes the blocks that it codes, and opens 64 MiB of each new disk at each node and a sixteenth of the rest.
