# Forwarding chunks as they are stored

## The problem

At 10 Gbit/s, release 0.5.0 filled a sixth of the link on a 32-core machine, and spent 37 processor seconds on each GB. Every chunk was decompressed, compressed at level 9, decompressed, and compressed again to be stored.
A stored chunk is already a zstd frame. The roofline for passing it on as it is, checked once and written three times, is about 4 s a GB.

## What was tried

These are `bench/copy-cost.sh` at 10 Gbit/s, both sites on one 32-core machine, with data in memory. They are single runs, at a load of 12 to 40 from other work, so read the bytes and the processor time and not the tenths of a second.

| The real flock, base held | Night 1: s, MB, processor s | Night 2: MB |
|---|--:|--:|
| Level 9 throughout, which this row got by a link of 1 Gbit/s | 4.4, 372, 64 | 38.7 |
| Forward whatever has no basis bytes, once the rate passes 1.6 Gbit/s | 2.4, 455, 29 | 38.9 |
| The same, remembering that the link is fast | 2.2, 457, 21 | 51.0 |
| **Level 3 for a disk with a basis, forward the rest, and code repeat moves in full** | 2.5, 389, 37 | 38.7 |

Forwarding costs real data 24% more bytes, and a repeat move's logs and packages 31%. Chunks are stored alone at level 1, and a stream also finds what they share. The allowance was 20% for new data and nothing for repeats.
So the cheapest row lost, and only a disk that the site has nothing of is forwarded. Its real bytes were not measured, and are probably about a quarter more.

| 12 synthetic VMs, 11.6 GB missing, in turn on a machine that ran nothing else | s | MB | Processor s |
|---|--:|--:|--:|
| 0.5.0 | 41.0, 22.9, 17.1 | 3,455 | 788, 584, 446 |
| `2ee5016`, the second row above | 19.6, 14.8, 11.1 | 3,600 | 386, 292, 227 |

That machine's host was busy for the first two rounds, and nearly idle for the third. So each round's ratio is the figure: half the processor time, and a half to two thirds of the time.

## What went wrong

- **zstd fails its sixteenth call in a row that has no input.** A piece that is forwarded whole has an empty frame part, so a stream broke after sixteen, its node was blamed, and its chunks were asked for again.
  The first test had one such piece. A test of something else caught it, in one run of four, by counting chunks that were sent twice.
- **The source first verified what it forwarded.** That is needless: the store checks a record's checksum as it reads, and the destination checks the hash. A chunk that does not open is asked for again by its fingerprint, which is never forwarded.
- **Telling a fast link from a slow one is hard, since coding hides the difference.** By the rate alone, the start's overshoot made 1 Gbit/s look fast, for 378 MB instead of 368. By what the link had carried, a source that was short of cores never
  found out. A link now counts as fast if it has carried over 1.16 Gbit/s, or has never been full.

## Where the rest goes

Of 149 processor seconds in one profile of the synthetic copy, which had 12.6 for each GB:

| | s |
|---|--:|
| Writing packs, over half of it the kernel clearing new pages | 24 |
| The store's index, about ten look-ups for each chunk | 21 |
| TCP and TLS | 23 |
| Compressing what was not forwarded | 16 |
| The allocator, mostly for TLS records of 16 KiB | 12 |
| Decompressing and hashing | 8 |
| Copies, calls, wake-ups and the rest | 45 |

**The measured limit is 13 to 20 s a GB and 11 s for the copy, against targets of 9 and 5.** The storage nodes set the time: a store took 300 ms, the room for unstored chunks was full, and the link was a quarter used.
Each appends under one lock, and their processes each used most of one core. Whether that lock is the limit was not settled: six plain writers reached 1.5 GB/s each on the same machine. Letting threads cache buffers of up to 32 KiB
took the allocator from 7% to 6% of one run, which is within the noise, and was dropped.

## A capped link passed for a fast one

A link that has never been full counts as possibly fast, and one under a cap never fills. So a site capped at 1 Gbit/s or less stopped borrowing blocks, and could forward, where bytes matter most.
The test of borrowing showed it, in 46 of 48 runs on a busy machine. The cap now decides first.
