# Blocks that a guest has moved

## The problem

A guest that gathered 32 KiB fragments into one file sent 89% of them again. Most of its chunks were new, and the basis at the same place had none of their blocks.

## Options

| Design | Verdict |
|---|---|
| The host names old chunks for blocks that it has just read | Not built. The guest may copy from its own cache, and compaction would cut such slices afresh |
| An index of all the site's blocks, or of a sample | See below |
| **The source searches the basis as it sends** | It stores nothing, and a wrong find only fails a chunk's check |

The source samples the basis: leaves, for fingerprints that the new leaves have too, and single chunks, for their blocks. A find has its span and the nearest three read whole,
and the destination borrows the blocks. Four spans are read on trust, and each 16 blocks found pay for another. Scattered changes start no search.

## Figures

The share of 32 MiB that crossed again, in `cases/moves/promise-moved-blocks-cross-again.py`.

| | Runs | Gathered fragments | Small files | Blocks shuffled in place |
|---|--:|--:|--:|--:|
| Before | 1 | 83% | 80% | 100% |
| 16 chunks sampled at the start | 2 | 3, 4% | 1, 12% | 5, **37%** |
| 128, evenly spread | 9 | up to 1.5% | up to 2.2% | 5 to 14% |
| **And sooner, with pieces waiting for them** | 15 | up to 1.6% | up to 0.8% | 2 to 10%, median 3% |

The first run passed by luck. Each of the source's link nodes searches by itself, and 37% fits one of three finding nothing. That version also forgot the spans of a piece that timed out.
What passes before a node's first find is lost, so the share grows as the moved part of a disk shrinks. That was not measured on large disks.
Above 1 Gbit/s, and in boot sets, nothing is searched.

## A sampled index

A disk with no basis gains nothing from this, so `promise-held-blocks-cross-again` stays open. [A script](moved-blocks/sampled-index.py) measured what an index would find on real Debian disks.
It was not built into the product. Shares are of the blocks in missing chunks. A hit brings either the chunk that has the block, or that chunk's whole span.

| New disk, and what is held | Missing | Held | 1 in 8: chunk, span | 1 in 64 | 1 in 512 |
|---|--:|--:|--:|--:|--:|
| A second installation, and the first | 202 MB | 84% | 63%, 84% | 17%, 82% | 2%, 49% |
| A database guest, and its base | 629 MB | 1% | 0%, 1% | 0%, 0% | 0%, 0% |

An index of chunks needs one block in eight, which doubles a site's index. One of spans does as well at one in 64, by reading 2.5 bytes for each that it saves.
At 2 PB that is 8 billion entries, or about 120 GB a copy, and collection would have to tend them. It saves 165 MB once for each image that was installed apart, and nothing for its clones. That does not pay.
Running this search over a few likely disks in place of a basis might save as much with no index, and is the next thing to try.
