# Folds of busy and old disks

[Patches](patches.md) and [cheaper repeat moves](repeat-moves.md) came later, and changed the figures here. `crates/disk/examples/folds.rs` measures both halves. Every figure is one run of a development
build on a loaded machine, so trust the byte counts, and the times only roughly.

## A cut of scattered writes

A fold took each span alone: a walk from the root that hashed and decoded every branch again, one
call for its leaf, a task and a turn on a blocking thread. Now up to 256 spans share all four.

| `folds cut 10 2000` | Wall | Processor |
|---|--:|--:|
| A span at a time | 6.3 s | 17.8 s |
| In groups | 1.8 s | 7.5 s |

These disks have no half-dead chunks, so the gain is grouping's alone. It does not reach a cut of
0.3 s. Each write still reads a leaf of about 4.7 kB and stores a new one three times, so 60 disks
with 4,000 unfolded writes each move over 4 GB. Only a cut that commits at journal positions, or
maps that grow by deltas, can avoid that. Neither was built.

## Ageing

A slice keeps its whole chunk. The old rule cut a span afresh once half of its chunks' blocks were
dead, and only in background folds. A disk peaks at 1.83 times its size, just short of that rule.
The new rule is by chunk, and cuts apply it too.

`folds age 2 90` gives the chunks and leaves that maps name, over one disk's size. "Family" is two
clones and their base, with a week of snapshots. Two rules also stopped, emptiest chunk first, once
a span's dead blocks were 8% of its live ones; a third had that stop and no limit by chunk.

| A chunk is copied when it is | One disk, night 15 | 60 | Family, night 15 | 30 | 60 | 90 |
|---|--:|--:|--:|--:|--:|--:|
| Never (the old rule) | 1.37 | 1.83 | 1.91 | 2.64 | 3.54 | 4.01 |
| **At most 50% live** | 1.19 | 1.12 | 2.14 | 3.07 | 3.68 | 3.74 |
| At most 60% live, down to 8% | 1.13 | 1.09 | 2.35 | 3.26 | 3.70 | 3.73 |
| At most 67% live | 1.09 | 1.06 | 2.59 | 3.45 | 3.76 | 3.75 |
| At most 75% live, down to 8% | 1.08 | 1.08 | 2.55 | 3.36 | 3.68 | 3.73 |
| Not whole, down to 8% | 1.08 | 1.08 | 2.59 | 3.38 | 3.70 | 3.71 |

Every rule costs clones: the base keeps the old chunk, so the copy frees nothing. Half costs the
least, 17% at the worst night, and the family is smaller by night 90. It also has a bound that
needs no tuning, since no more is copied of a chunk than was overwritten.

On a running cluster, a 128 MiB disk after 60 such nights, over its compressed size:

| Rule | Stored | Sent by a first copy |
|---|--:|--:|
| Old | 1.86 | 1.84 |
| **50%** | 1.15 | 1.13 |
| 60% | 1.12 | 1.10 |
| 67% | 1.08 | 1.07 |

Not measured: a repeat move's link bytes (the link codes a new chunk against the same place in the
last snapshot, which should leave copied blocks out), sequential reads, and an old disk's cut. To
spare clones wholly, a fold would have to know which chunks others name, or the store would have to
drop dead blocks from inside a chunk.
