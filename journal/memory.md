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

A flock ten times larger still takes 340 MB against 250. Caches that fill with the data can explain that: 64 MiB
of index blocks, 16 MiB of pages and 20 MB of neighbours. They were not measured one by one.

[Performance](../docs/performance.md#memory) has the present figures.
