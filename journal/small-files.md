# The same small files in other orders

## The problem

A chunk is about eight blocks, and most files are one or two. Disks that hold the same small files in other orders share their blocks and few of their chunks.
The target is 1.15 times the minimum, which is one zstd-3 stream of the distinct blocks. **It is not met, and nothing was changed for it.**

## How far off it is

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
