# Where a link node's memory went

## The problem

A node that stores and links peaked at 569 MB for one flock, 716 MB for one ten times larger, and 2.0 GB in the
night benchmark. Every queue had a bound, so I expected to find one that had been missed.

## What it was

I sampled each node's resident size through a night of 60 flocks, split by which allocator owned the mapping.
No queue was at fault. A heap profile of a link node in a smaller night showed 171 MB live, 148 MB of it zstd
streams. The rest had been freed and not returned:

- zstd allocated from the C library, which kept freed streams in its per-thread arenas: 590 MB on a node
  that had gone idle.
- mimalloc grew steadily, by 160 MB even on a node that only stores, and gave back half only when the
  node's 40 blocking threads had exited. Those threads allocate buffers that others free.

| Peak MB of the busiest node, one run each | 16 flocks | 60 flocks | An import's CPU, seconds |
|---|--:|--:|--:|
| mimalloc, and zstd on the C library | | 1,119 | |
| zstd on mimalloc too, and few long streams | 540 | 1,008 | 32.0, 29.5 |
| The same, reclaiming pages on free | 552 | | |
| The same, purging after 25 ms | 646 | | |
| The same, purging at once | 367 | | 46.3, 37.9 |
| **jemalloc for both, and few long streams** | 302 | 386 | 32.5, 31.9 |

The second row was my fix, and it only moved the waste from one allocator to the other. To repeat it, check out
`df7f0a6`. The next three are its `MIMALLOC_PAGE_RECLAIM_ON_FREE` and `MIMALLOC_PURGE_DELAY`.

## Chosen

jemalloc with eight arenas, whatever the threads or cores. It costs about 5% of an import's CPU, a C build, and
the project's one `unsafe` attribute, for its options.

A source can have 48 streams open to each peer, at 20 MiB each. Now one for each core, from 6 to 16, gets the
8 MiB window, and the others 2 MiB and small tables. Closing the least used stream would have been simpler, but
with more streams active than allowed every piece would start a new frame. The real flock's bytes did not
change by more than 0.5%.

## What still grew

A flock ten times larger then took 340 MB against 250. I guessed at caches that fill with the data, above all
64 MiB of index blocks. jemalloc's heap profile (its `profiling` feature, and `MALLOC_CONF=prof:true`) showed two
things that grow with the threads instead, of which a busy node has over a hundred:

- Each thread kept zstd contexts for single chunks, 55 to 120 MB on a destination. Threads now share a pool.
- Each thread's cache in the allocator kept freed chunks of up to 32 KiB.

| `--data 640MB --squeeze 2`, one run each, load 80 to 100 | Peak MB of the busiest node |
|---|--:|
| Eight arenas | 470 |
| Two arenas | 450 |
| **Two arenas, and only up to 4 KiB in threads' caches** | 316 |
| The same with one arena, and purging after 1 s | 311 |

With the pool as well, a run at load 14 peaked at 366, so one run says little about a tenth either way. I feared
contention for two arenas, but an import on 32 cores took 0.81 and 0.89 s, against 0.88 and 1.01 with eight.
The index's cache is now 16 MiB.

A third size showed that it does not level off. These are the largest live heaps that were sampled on each side,
with 6.4 GB disks and `--squeeze 5`. The 640 MB column had `--squeeze 2`.

| MB, by where it was allocated | 640 MB disks | 6.4 GB disks |
|---|--:|--:|
| Destination: unpacked pieces (`Decoder::piece`) | 25 to 46 | 126 to 267 |
| Destination: zstd streams | 94 to 107 | 102 to 113 |
| Destination: requests being answered | 6 to 10 | 14 to 71 |
| Destination: remembered pages | 4 to 5 | 28 to 53 |
| Source: zstd streams | 176 to 181 | 180 to 206 |
| Source: pages read for requests | 4 to 7 | 44 to 54 |
| Source: chunks read for requests | 10 to 25 | 14 to 63 |
| Either: the index's cache | 4 at most | 13 to 26 |

Streams and the index are at their bounds. The largest growth is in unpacked pieces. Credit counts bytes on the wire, so better
compression let more be in memory.

## A bound for each stage

Chunks now stay compressed while they wait for storage, and [each stage has a bound](../docs/internals/link.md#memory) that all jobs share. Bulk has 16 streams
instead of 32, and the cache of pages is halved. A test stalls storage and counts what is held, for noise and for data that is nearly all zeros.

| Peak MB of the busiest node, `--squeeze 5`, one run each | 64 MB disks | 640 MB | 6.4 GB |
|---|--:|--:|--:|
| Before | 224 | 318 | 703 |
| After | 226 | 320 | 424 |

**The limit.** Memory is bounded, but a small flock does not reach the bounds, so it is still not the same at ten times the size. To make it
so, the bounds would have to fall to what the smallest flock uses. They hold 0.4 s of a node that carries 150 MB/s, and on separate machines
a claim alone has taken 0.65 s. The bounds have not run on a real 10 Gbit/s link.

[Performance](figures-0.5.0.md#memory) has the present figures.
