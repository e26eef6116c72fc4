# What the walk's mechanisms gain, each alone

## The problem

The walk had grown by one mechanism for each finding, mostly from single runs of one synthetic flock. The rule here: a mechanism stays only if
turning it off costs more than the spread between runs.

## Method

`walk-ablation/switches.patch` applies to `f3cb5a3` and turns each off by an environment variable. `walk-ablation/ablate.sh` copies one staged flock again and again,
at 80 ms, with three nodes a site and data in memory. The synthetic flock is five clones of 4 GB whose own data lies at the end, which favours walking from there.
Cells are the median and range of six runs on a 32-core machine that ran only these benchmarks, several at once.

| Seconds | Another clone held, 100 Mbit/s | Base missing, 300 Mbit/s |
|---|--:|--:|
| As it was | 6.4 (6.0 to 6.7) | 8.9 (8.7 to 9.2) |
| Not from the end | 6.2 (5.7 to 6.5) | |
| Comparing not paced by the link, and dense data not handed back sooner | 6.2 (6.0 to 6.9) | |
| Dense batches not one at a time | | 8.8 (8.7 to 9.3) |
| None of those three | 6.3 (5.9 to 6.7) | 9.3 (8.7 to 10.0) |
| No elders | | 9.3 (9.2 to 9.4), and 283 MB for 263 |
| **The first two removed** (`b7ed714`, beside heavier benchmarks) | **6.7 (6.1 to 7.5)** | **9.3 (8.7 to 9.7)** |

With none of the three, the nodes took 12 to 14% less processor time. Six real Debian disks with their base missing took 504 to 508 MB as it was, 504 to 506 with none of the three,
504 to 515 with no elders and 504 to 506 with no held blocks. Those ran on a busy machine, where one setting took from 13 to 75 s, so their times say nothing.

## The choice

| Mechanism | Fate | Why |
|---|---|---|
| Walking from the end | Removed | No gain even on the layout that it was built for. Its [first figures](mixed-copies.md) were 76% against 75% |
| Comparing paced by the link, with its four sizes of slot, and the early hand-back | Removed | No gain here. Their first figures were single runs with a large site's waits imitated, which **this did not repeat** |
| Dense batches one at a time | Kept | Harmless to remove alone, but three of six runs with none of the three were slower than any with them |
| Elders | Kept | 7% of the bytes on synthetic clones, and nothing on the real ones |
| Held blocks | Kept | 15 to 18% of the bytes of [small files in other orders](small-files.md) |
| Relief | Kept, not measured again | Without it a node that sits on its tasks holds a copy up for ever (`crates/link/tests/stragglers.rs`) |
| The lull | Kept | Forced on for six VMs of 512 MB at 300 Mbit/s, it had them running in 8.9 and 25.0 s against 11.8 and 25.9. A third pair gave no result. The machine was busy, but that agrees with [the first figures](bulk-after-boots.md), and no run showed that removing it is free |

Boot sets dealt by offset, and the notice from profiles alone, have switches and were not measured.
