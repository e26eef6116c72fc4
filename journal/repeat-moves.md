# Cheaper repeat moves

## The problem

After [patches](patches.md), a busy flock's move took a third of 0.5.0's processor time against a target of a fifth, and an old disk
stored 2.3 times its writes against 1.3. A profile was flat: nothing above 5% but the kernel's wake-ups. Counting found what timing
had not. `busy --verbose` lists what every counter rose by, and showed 902,000 look-ups for 84,000 chunks, where four each would do.

Everything here was measured on 32 cores under a load of 70 to 250 from other work, with the data in memory. Trust counts and bytes,
processor time within a fifth, and wall times only where the run had raised priority.

## The move

Each of a repeat's changes has been written, so [hot data](hot-data.md) covers much of it. The hot pass and the sweep therefore went
after the same patches, at different link nodes, and met at the claims. The hot pass also looked up every chunk of a changed leaf,
where the sweep leaves out those of the basis. And probes went on at one in 12 for ever, each reading about 15 times a block's bytes.

One run each, of one build with [switches](repeat-moves/hot-pass-switches.patch). The first row had the heaviest load, and others like it took 24 to 30 s.

| 344 MB, scattered over 20 disks | Look-ups | Claims | MB read | Processor seconds |
|---|--:|--:|--:|--:|
| Before | 793,000 | 144,000 | 627 | 33.2 |
| **A hot pass that skips patches and the basis's chunks** | 371,000 | 91,000 | 488 | 21.5 |
| No hot pass for a disk with a basis | 368,000 | 90,000 | 474 | 18.4 |
| **The second row, and probes that grow rarer** | 382,000 | 93,000 | 270 | 16.9 |

On a night of 512 MiB disks, the first row took 64 s. With rarer probes, the second and third both took 52 s. So the hot pass
stayed: a clone's first move has a basis too, and may bring much data of its own. Changes that are still in patches lose their
place in the order. One more run of the second took 78 s, since folds in the background happened to replace leaves just before the move.

Probes that grow rarer let about 3% of blocks go without a basis that would have helped, against 2%, by arithmetic. The real flock's
second night took 38.2 and 39.1 MB with them, against 38 before.

### A small copy's fixed costs

I expected polls, sleeps and catalog commits in the job. In the real flock's second night, 1.94 s, they came to 0.10 s, and one round trip
on a node's first job. Three levels of pages took 0.45 s. The other 1.25 s was zstd on about three lanes, while the link carried a tenth
of what it was allowed. Bulk's runs are now cut sooner while the source is the limit.

## An old disk

I had blamed compaction for all of the 2.3. [A model of one span](repeat-moves/ageing.py) showed three causes. A leaf grows from 128 extents
to 600, and was still replaced for 16 blocks. A span of over 640 extents was cut afresh, which under single blocks never ends. Compaction is the third.

Costs are for each block written in nights 1 to 90, on top of 1.06 for the block itself. Space is at night 60.

| Rule | Writes of 1 to 4 blocks: copies | Leaves | Space | Of one block: copies | Leaves | Space |
|---|--:|--:|--:|--:|--:|--:|
| Before | 0.37 | 0.52 | 1.08 | 2.43 | 0.46 | 1.08 |
| No span is cut afresh | 0.37 | 0.52 | 1.08 | 0.22 | 0.97 | 1.03 |
| **And a leaf waits for a block for each 12 extents** | 0.36 | 0.21 | 1.10 | 0.21 | 0.22 | 1.07 |
| For each 8 | 0.36 | 0.14 | 1.11 | 0.21 | 0.15 | 1.08 |
| For each 12, and chunks are copied at 40% live | 0.18 | 0.21 | 1.22 | 0.13 | 0.22 | 1.10 |
| At 25% | 0.09 | 0.21 | 1.38 | 0.07 | 0.22 | 1.21 |
| Never | 0.00 | 0.21 | 1.84 | 0.00 | 0.22 | 1.70 |

On a cluster, a disk of 2 GiB at night 30 now stores 1.81 to 1.85 times its writes, against 2.16 before and 2.65 with 0.5.0. The price is dead
blocks under patches: a first copy sends 1.12 against 1.08. Eight would leave two nights' worth there, too near the target of 1.15.
Clones with a week kept are unchanged, at 3.62. A disk that is only ever written in single blocks now ends up as single blocks, and its scan was not measured.

**The two targets exclude each other in this format.** Every rule that stores under 1.4 leaves a disk over 1.3 times its size. Putting
compaction off to a quiet time would meet 1.3 under load, but copies as much in the end, and a disk that is never quiet would need it anyway.
It was not built. Only a store that drops blocks from inside a chunk would avoid the copies, and a chunk's hash covers them all.
Disks over about 40 GiB gain less from the longer wait, since the top page's 1,024 patches hold only 20 changes for each leaf of 100 GiB.

### Its scan

An old disk is in five times as many chunks, and its scan took 1.7 times the processor time at the host and twice at the storage nodes, with no peak in the profile.
Reading ahead in batches of 1 MiB and not of 32 chunks [did not help](repeat-moves/scan-batches.patch), so calls are not the limit. Old over fresh, medians of seven, at raised priority:

| | By 128 KiB | By 1 MiB |
|---|--:|--:|
| **As it is** | 0.85 | 0.76 |
| Batches by bytes | 0.89 | 0.70 |
| And twice the lead | 0.85 | 0.75 |

What is left is probably the read's own work for each extent. Only cutting spans afresh would remove that, at the cost in the first table.

## Small writes to an arriving disk

Writers could still wait for the link in three ways.

- **A snapshot needed a missing block,** and kept the folds' turn meanwhile. Now its fold leaves such writes out like any other, and the cut adds them to its own root afterwards.
  Two cuts at once still wait, since the second would miss the writes. A flock's lock keeps them apart.
- **Over 2,048 blocks were missing.** The limit is now in bytes, and allows about 16,000 sectors. Some limit must stay while a map cannot name part of a block.
- **The top page is missing.** This stays. It needs a link that fails within a round trip of the hand-over, and 64 MiB of writes from a guest that can read nothing.

## Beside 0.5.0

[A later entry](old-disks.md) takes up the misses.

`bench/busy.sh` and `bench/warm.py`. A list is one figure for each run. The 100 GiB moves ran side by side, and the rest in turn.

| | 0.5.0 | Now | Target |
|---|--:|--:|---|
| `large`, 40 disks of 100 GiB: a snapshot, median and worst of nine | 2.0, 5.8 s | 0.20, 1.1 s | 0.3: met in the median |
| The idle flock's launch | 0.48, 0.58, 0.76 s | 0.60, 0.38, 0.80 s | |
| The busy flock's | 5.4, 4.8, 20 s | 1.9, 1.1, 5.8 s | Within 1 s of it: met once, and at raised priority, 1.01 against 0.37 |
| Its move's processor seconds | 264, 252, 316 | 48, 43, 46 | A fifth: met, at 0.17 |
| The same for each GB written, since slower moves have more to send | 317, 316, 332 | 70, 64, 69 | 0.21 |
| Its reads | 1.9 million, of 17 GB | 275,000, of 0.7 GB | |
| Stored | 3.9 | 1.08 | 1.3: met |
| `busier`, 60 disks of 100 GiB at 500 writes a second: two snapshots | 1.05, 7.3; 1.3, 1.7 s | 0.12, 0.21; 0.20, 0.12 s | 0.3: met |
| `stored`, 4% of a fresh disk | 2.92 | 1.23, 1.20 | 1.3: met |
| `stored-old` | 2.65, 2.59 | 1.85, 1.81, 1.81 | 1.3: **missed** |
| `scattered`: processor seconds | 83, 77, 77 | 20, 17, 17 | |
| `runs` | 12, 12, 11 | 14, 12, 12 | 2 times: met, at 1.4 |
| Scattered over runs: reads, and their bytes | 12, 9.2 | 2.9, 0.54 | 2 times: **missed** by count. Each block is a chunk, and is read once |
| 60 nights over fresh, one run: space, a first copy | 1.83, 1.81 | 1.12, 1.12 | 1.25, 1.15: met |
| Scans by 128 KiB and by 1 MiB | 0.63, 0.57 | 0.74, 0.73 | 0.9: **missed** |
| A year, one run: a voter, and in a backup | 3.0, 10.2 GB | 0.77, 0.91 GB | 1 GB: met |
| Elections in that backup | 0 | 0 | |
| An import beside 2,000 flocks, and in an empty project, one run | 298, 74 ms | 69, 69 ms | Met |
| `night`, at raised priority: flocks an hour | 14,200, 13,400, 14,800 | 25,000, 23,900, 25,100 | 2 times: **missed**, at 1.76 |
| Worst time to running | 2.5, 2.0, 2.7 s | 1.5, 1.5, 1.4 s | |
| Worst outage | 1.8, 1.4, 2.1 s | 1.0, 1.1, 1.0 s | |
| Processor seconds for each GB written | 146, 149, 139 | 85, 89, 90 | |
| Link bytes over the writes' compressed size | 1.031 | 1.029 | No more: met |

Every byte was read back in the night, in both `stored` cases, and in the first run of `scattered`. The 100 GiB cases would take 4 and 6 TB
of reads each, so they and `runs` checked every written block and its neighbours. One move of three such disks, with 376 MB of writes, had every byte checked.
The first runs of `busier`, `stored` and `stored-old` were of a build a few commits earlier.

The night is about 1 s of launches, in which little crosses, and then 62 processor seconds on 32 cores. A later build with a cheaper storage path
gave 23,600 and 17,800 flocks an hour, the second beside another benchmark, so it showed no gain. A zstd stream at level 9 was a third of the
100 GiB move's profile. A lower level would take more bytes on real data. Starting the bulk before the hand-over would fill the first second, and was not tried.

