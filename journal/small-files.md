# The same small files in other orders

## The problem

A chunk is about eight blocks, and most files are one or two. Disks that hold the same small files in other orders share their blocks and few of their chunks.
The target is 1.15 times the minimum, which is one zstd-3 stream of the distinct blocks. [Borrowing blocks](#borrowing-blocks) meets it for shuffled folders, and not for shuffled single files.

## How far off it was

`small-files/images.py` lays the files under 256 KiB of a Debian `/usr`, 219 MB, on six disks. Shuffling whole folders is like installing packages in another order. Shuffling
single files is the worst case. The copies ran twice each at 50 Mbit/s, with three link nodes, by `walk-ablation/ablate.sh`.

| Link bytes over the minimum | Folders shuffled | Files shuffled |
|---|--:|--:|
| As it is | 1.46, 1.48 | 3.32, 3.35 |
| With no elders | 1.45, 1.49 | 3.33, 3.34 |
| With no [held blocks](link-coding.md#blocks-that-only-the-destination-holds) | 1.76, 1.79 | 3.91, 3.92 |

Guessing by neighbours finds the ends of large files. It cannot find a chunk whose neighbours are missing too, and all six disks cross at once.

## What would close it

`small-files/study.py` counts what other designs would send. It is a model, with no pages, requests or chunks in flight.

| Design | Folders | Files |
|---|--:|--:|
| Whole chunks only | 2.01 | 4.69 |
| Each source link node remembers the blocks that it has sent: one node | 1.01 | 1.02 |
| The same with three | 1.33 | 2.22 |
| The same with 32 | 1.96 | 4.30 |
| **One index of blocks at the destination, asked with the source's 6-byte hashes** | **1.01** | **1.02** |

A table at each link node is the cheap design, and looks perfect on a small cluster. At full size it gains almost nothing. Only an index that all the link nodes share meets the target.
It needs a round trip for the hashes, a look-up for each block where there is now one for each chunk, and claims on blocks in flight. That works against the aim of a quarter of
the processor time, so it should run only while the link is the limit.

## Borrowing blocks

The table that was built is shared, but at the source, which has the blocks' bytes and so needs no round trip. Up to four link nodes each keep a part. A piece names an earlier chunk and its blocks, in 35 bytes, and the destination
reads them from its site, or from the trip that is bringing them.

These are six disks of 281 MB at 50 Mbit/s with three link nodes, one run each on a busy machine. Their files are other ones than above: headers, scripts and manual pages, and in the last column larger documents and translations.

| Link bytes over the minimum | Folders shuffled | Files shuffled | Larger files shuffled |
|---|--:|--:|--:|
| Without | 1.32 | 5.10 | 3.53 |
| One call that looks up and enters, usable after 100 ms, only once the gate has long held pieces back | 1.03, 1.13 | 1.44, 1.45 | 1.20, 1.33 |
| **Looked up before coding, and entered after, always** | **1.01** | **1.35** | **1.16** |
| Seconds, without and with | 16, 14 | 62, 19 | 53, 21 |

Six link nodes sent 68.5 MB for the folders and 91.9 for the files, where three sent 65.8 and 95.6, so the gain does not fade as a table at each node would.

The synthetic flock went from 1.09 to 1.06 with the first form. **The measured limit for shuffled single files is 1.35.** These files compress to about 1 kB a block, so a reference and the maps' entries for five more copies are
about a sixth by arithmetic. The rest is probably blocks that two nodes send within one call of each other, and zstd's loss of neighbouring text.

- **The first form could wait for itself.** A chunk that was entered and then left off its piece could later borrow from a chunk that had borrowed from it. Entering only what has been coded gives an order with no cycle.
- **A retry borrowed again,** so a stale entry failed its chunk for ever. A test with a lying table found that. A chunk that is asked for by its fingerprint now never borrows.
- The destination reads up to eight chunks to build one. So it borrows only while the link is the limit, and never on a fast link.
