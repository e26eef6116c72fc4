# The figures of 0.10.0

## The problem

The manual mixed figures of four releases, many from machines with a load of over 100. Guests' disks had not been timed beside Ceph since 0.8.0, and moves never beside `rbd export-diff`.
So the manual now has only what was measured on 0.10.0. The rest went to [three](figures-0.8.0.md) [other](parts-0.6.0.md) [entries](real-guests-0.6.0.md).

Release builds ran in turn with 0.9.0 (01c122ec), three times each with no warm-up, on a VM with 32 AMD EPYC cores and 128 GiB that ran nothing else. Cells have every run, in order.
The manual's figures for schedules, scattered changes and a paused host are from [an earlier day](beside-the-release.md). Later fixes were not timed.

## The main job

Each round drew one seed for all its builds: 590918459, 450167481 and 639692398. The data was in memory, and every byte was checked. 0.10.0 is a88a95d5 here and in the next two sections.

Four `flockshift bench --together` ran side by side on eight cores each. One turn had 0.9.0 and [the baseline](baseline.md), 68a7496, which a later benchmark drove with `--binary`. The other had four cases of 0.10.0.

| Case | Build | Running, s | Downtime, s | Complete, s | MB on the link | Largest node, MB |
|---|---|---|---|---|---|---|
| First move | Baseline | 7.62, 7.36, 7.05 | 3.13, 2.99, 2.58 | 64.9, 66.1, 65.9 | 601, 615, 610 | 1336, 1260, 1383 |
| | 0.9.0 | 5.15, 5.10, 4.92 | 2.79, 3.33, 2.65 | 45.0, 46.1, 45.0 | 545, 556, 547 | 306, 303, 290 |
| | 0.10.0 | 5.24, 5.08, 5.08 | 3.29, 3.13, 3.35 | 45.0, 45.6, 45.2 | 546, 555, 547 | 301, 293, 325 |
| Repeat move | Baseline | 1.49, 2.67, 2.10 | 0.53, 1.94, 1.37 | 5.44, 5.00, 4.92 | 49.8, 48.1, 46.8 | 925, 1183, 1064 |
| | 0.9.0 | 1.19, 0.92, 0.90 | 0.91, 0.63, 0.62 | 4.98, 4.71, 4.53 | 49.7, 48.2, 46.9 | 352, 340, 390 |
| | 0.10.0 | 1.11, 1.00, 1.03 | 0.64, 0.51, 0.53 | 4.96, 4.89, 4.79 | 50.6, 49.1, 47.6 | 378, 386, 362 |
| Link nodes killed | 0.10.0 | 5.05, 5.27, 5.20 | 2.78, 2.81, 2.95 | 44.6, 45.4, 44.9 | 546, 553, 546 | 314, 304, 370 |
| Base held | 0.10.0 | 3.88, 3.55, 3.59 | 2.33, 1.87, 2.16 | 28.3, 28.4, 28.8 | 337, 337, 330 | 286, 285, 283 |

The minimum was 523, 531 and 524 MB for a first move, 318, 317 and 309 with the base held, and 64.5, 62.9 and 61.0 for a repeat move.

**One move is no faster than on 0.9.0.** A repeat move sends 2% more for every seed, and completes 0.2 s later at the median, as [it did before](cost-of-0.10.0.md). A first move's median downtime is 0.5 s longer, within the range of 0.9.0 but for one run.
The floor of a first move was not worked out again, so its aim of 1 s over that is not judged.

## Crowds

The first five rows are of [the script that moved 500](beside-the-release.md#500-flocks-move-at-once), which is not in this repository. It read three blocks of each of the 40,000 disks back, and all were right.
The VM's processors waited for their host for 19 to 42 s in all in each turn of 0.9.0, and for 40 to 79 s in those of 0.10.0, of about 5,000 s used.

| Seconds | 0.9.0 | 0.10.0 | Aim |
|---|---|---|--:|
| 1,000 flocks: the first is served | 4.2, 4.4, 4.5 | 4.5, 4.9, 4.2 | |
| Half are | 27.9, 28.0, 29.9 | 24.9, 25.8, 25.9 | |
| The last is | 49.6, 50.5, 51.5 | **44.3, 43.5, 45.3** | 20 |
| A flock's downtime, median | 0.4, 0.4, 0.4 | **0.9, 0.8, 0.9** | |
| The worst | 0.8, 0.7, 0.7 | **1.5, 1.5, 1.6** | |

The gain is an eighth, and the aim is missed by far. Each idle flock is down for twice as long.

There was time for only **one run** of each of these, with [the manual's commands](../docs/performance.md#many-moves-at-once). The kill had the first seed, and the others the second. Cells are the median and the worst flock.

| Seconds | | 0.9.0 | 0.10.0 | Aim for the worst |
|---|---|---|---|--:|
| 200 busy flocks | Downtime | 3.70, 5.18 | 0.34, 1.11 | 1.5 |
| | Running | 8.5, 15.4 | 8.3, **19.9** | |
| | All complete | 47.9 | 44.3 | |
| With a link node of each site killed | Downtime | 2.97, 6.14 | 0.32, 1.39 | 3 |
| | Running | 9.8, 19.2 | 9.0, **20.5** | |
| | All complete | 49.3 | 43.4 | |
| 1,000 clones beside a move | Running | 7.8, 8.1 | 6.4, 6.6 | 2.5 over a floor that was not worked out |
| | All complete | 40.8 | 41.5 | |

So busy flocks are down for under a quarter as long, and both aims for them are met in these runs. The last of them runs later than on 0.9.0.

Not run: `site evacuate` of 1,000 flocks beside schedules, the fencing of 1,000 flocks, and work lost by 1,000 flocks with every disk busy.

## Beside other tools

`bench/peers.sh` moved the disks of `bench/peers/images.sh`, which hold 432, 657 and 706 MiB. The same disks served every round.
Each turn ran nine moves at once, beside the untimed set-up of the 1,000 flocks: 0.9.0 with rbd and rsync, and 0.10.0 with borg and restic. They ended within 45 s, over a minute before those flocks moved.

| Seconds to running; MB on the link | Base missing | Base held | Repeat move |
|---|---|---|---|
| 0.9.0 | 3.3, 3.4, 3.6; 177, 178, 178 | 2.0, 2.0, 2.0; 45, 46, 45 | 1.3, 1.3, 0.9; 9.8, 12.7, 11.3 |
| Its seconds until complete | 16.3, 15.7, 15.9 | 5.2, 4.9, 5.4 | 2.3, 1.9, 1.8 |
| 0.10.0 | 3.3, 3.3, 3.4; 178, 178, 177 | 2.0, 2.1, 2.0; 45, 46, 45 | 1.2, 1.3, 1.1; 11.5, 12.2, **20.4** |
| Its seconds until complete | 15.8, 15.8, 16.4 | 5.1, 5.1, 5.0 | 1.8, 2.3, 2.7 |
| `rbd export-diff` | 17.9, 18.2, 18.2; 196 | 6.8, 6.7, 6.8; 51 | 4.3, 4.1, 4.2; 23 |
| rsync | 25.4, 25.1, 25.1; 197 | 19.6, 18.8, 19.8; 52 | 17.5, 17.1, 16.1; 24 |
| borg | 27.9, 28.2, 27.9; 216 | 16.4, 16.6, 16.1; 60 | 13.9, 13.6, 13.8; 23 |
| restic | 22.3, 22.3, 22.3; 210 | 11.9, 11.1, 11.4; 67 | 10.4, 9.6, 9.7; 37 |

Ceph is the nearest, since it alone of the others knows what changed without reading the disk. It was given its best case: only the 4 KiB blocks that differ were written to its image, and its diff was compressed.
Flockshift's lead in time to running comes from booting before the copy ends. Its whole copy is 1.2 to 1.8 times as fast as Ceph's.

One repeat move of 0.10.0 sent 20 MB where the same disks otherwise took 10 to 13. The cause is not known.

A first try built the disks inside emulated guests, by `bench/images.sh`, and did not end in 11 minutes. The quicker script installs the packages in a chroot. So these disks have no logs or traffic of their own,
and the boot's trace is of [another build of the disk](figures-0.8.0.md#a-real-disk-beside-other-tools), whose files lie elsewhere.

## Guests' disks

`bench/io-vs-ceph.py SYSTEM --faults --rows '^(?!.*killed)'` ran on ext4 for 0.9.0, Ceph 16.2.15 and b4e91bae, in that order. It draws new offsets and data for each run, and compares the bytes only in the row of real files.
The VM's processors waited for their host for 29 to 42 s in all in each turn of 0.9.0 and Ceph, of about 3,100 s used, and for 2 to 3 s in those of 0.10.0.

| Operations a second | 0.9.0 | 0.10.0 | Ceph | 0.10.0 over 0.9.0 | 0.9.0 over Ceph | 0.10.0 over Ceph |
|---|---|---|---|--:|--:|--:|
| 16 disks: sequential write, 1 MiB, depth 8 each | 451, 456, 480 | 430, 421, 404 | 279, 434, 267 | 0.92 | 1.63 | 1.51 |
| 16 disks: random write, depth 4 each | 26868, 25433, 27535 | 28462, 29112, 29194 | 7266, 6414, 5835 | 1.08 | 4.19 | 4.54 |
| 16 disks: write and flush | 4944, 4845, 5037 | 5029, 4993, 5282 | 2973, 3277, 2158 | 1.02 | 1.66 | 1.69 |
| Sequential write, 1 MiB, depth 1 | 157, 155, 165 | 159, 184, 175 | 115, 127, 109 | 1.11 | 1.37 | 1.52 |
| Sequential write, 1 MiB, depth 8 | 215, 231, 204 | 246, 254, 268 | 241, 247, 245 | 1.18 | 0.88 | 1.04 |
| Random read, depth 16, nodes cold | 15560, 15298, 14173 | 15127, 14940, 15619 | 14360, 14857, 15435 | 0.99 | 1.03 | 1.02 |
| Sequential read, 1 MiB, depth 8, nodes cold | 1395, 1433, 1372 | 1367, 1325, 1359 | 1139, 1128, 1107 | 0.97 | 1.24 | 1.20 |
| Random read, depth 1 | 2598, 2786, 2253 | 2560, 2647, 2755 | 1961, 2008, 1740 | 1.02 | 1.32 | 1.35 |
| Random read, depth 16 | 18933, 19258, 17771 | 18936, 18774, 18968 | 16122, 16045, 14622 | 1.00 | 1.18 | 1.18 |
| Write and flush | 901, 901, 840 | 950, 967, 892 | 371, 373, 402 | 1.05 | 2.42 | 2.55 |
| 70% reads, Zipf 1.1, depth 16 | 21655, 21525, 19930 | 23947, 22821, 23172 | 6731, 6563, 6432 | 1.08 | 3.28 | 3.53 |
| Random write, depth 1 | 1922, 2065, 1913 | 2166, 1924, 2024 | 382, 373, 344 | 1.05 | 5.15 | 5.43 |
| Random write, depth 16 | 10325, 10350, 10149 | 11780, 11544, 11088 | 3386, 3532, 3412 | 1.12 | 3.03 | 3.38 |
| Random write, depth 64 | 20452, 20186, 18407 | 21599, 22600, 20828 | 8937, 8458, 8665 | 1.07 | 2.33 | 2.49 |
| The same for 60 s, with collection | 17128, 16467, 15915 | 17963, 18529, 18084 | 6909, 7470, 8314 | 1.10 | 2.20 | 2.42 |
| Random read after that, depth 16 | 18191, 18799, 18536 | 17860, 17528, 17826 | 13608, 16290, 16199 | 0.96 | 1.14 | 1.10 |
| Sequential read after that, 1 MiB | 980, 992, 931 | 897, 847, 911 | 502, 539, 508 | 0.92 | 1.93 | 1.77 |
| QEMU: real files, MiB | 205, 191, 188 | 240, 263, 271 | 372, 384, 368 | 1.38 | 0.51 | 0.71 |
| QEMU: scattered write, depth 64 | 11646, 12092, 11464 | 13100, 13339, 13749 | 5259, 5805, 6020 | 1.15 | 2.01 | 2.30 |
| QEMU: write and flush | 876, 949, 907 | 896, 913, 954 | 315, 381, 352 | 1.01 | 2.58 | 2.59 |

| Milliseconds: the median p99.9; each run's slowest | 0.9.0 | 0.10.0 | Ceph |
|---|---|---|---|
| 16 disks: sequential write, 1 MiB, depth 8 each | 608; 611, 644, 663 | 625; 643, 713, 525 | 1028; 1126, 795, 1026 |
| 16 disks: random write, depth 4 each | 9; 83, 25, 13 | 9; 23, 14, 13 | 24; 25, 29, 33 |
| 16 disks: write and flush | 22; 85, 263, 108 | 18; 160, 136, 146 | 10; 11, 9, 16 |
| Sequential write, 1 MiB, depth 1 | 22; 17, 22, 55 | 17; 16, 17, 17 | 14; 14, 14, 17 |
| Sequential write, 1 MiB, depth 8 | 154; 158, 132, 185 | 96; 114, 112, 80 | 96; 97, 104, 125 |
| Random read, depth 16, nodes cold | 4; 5, 6, 6 | 4; 6, 7, 6 | 4; 7, 10, 9 |
| Sequential read, 1 MiB, depth 8, nodes cold | 16; 17, 17, 18 | 16; 18, 22, 17 | 25; 19, 28, 35 |
| Random read, depth 1 | 2; 5, 4, 5 | 2; 5, 4, 4 | 2; 5, 4, 5 |
| Random read, depth 16 | 4; 5, 8, 7 | 3; 6, 6, 6 | 2; 4, 7, 5 |
| Write and flush | 9; 7, 8, 7 | 7; 9, 7, 5 | 6; 6, 5, 7 |
| 70% reads, Zipf 1.1, depth 16 | 14; 12, 16, 16 | 5; 6, 6, 7 | 12; 15, 14, 13 |
| Random write, depth 1 | 4; 16, 19, 6 | 4; 10, 8, 9 | 5; 6, 9, 6 |
| Random write, depth 16 | 12; 16, 22, 14 | 6; 9, 9, 9 | 9; 12, 11, 11 |
| Random write, depth 64 | 12; 14, 27, 22 | 9; 10, 13, 10 | 18; 26, 26, 23 |
| The same for 60 s, with collection | 20; 651, 2004, 3705 | 44; 291, 422, 208 | 41; 81, 156, 71 |
| Random read after that, depth 16 | 5; 10, 15, 14 | 5; 10, 14, 10 | 2; 13, 19, 4 |
| Sequential read after that, 1 MiB | 23; 25, 27, 26 | 20; 25, 23, 26 | 36; 41, 37, 43 |
| Node 1 is paused: the slowest | 1471, 1439, 1477 | 351, 313, 318 | |
| Node 2 | 1383, 301, 292 | 323, 310, 317 | |
| Node 3 | 269, 1324, 1571 | 286, 322, 302 | |

| The aims, as medians | 0.9.0 | 0.10.0 | Aim | |
|---|--:|--:|--:|---|
| The slowest write in a minute, beside collection, ms | 2,004 | 291 | 100 | Missed. Ceph's is 81 |
| A request while the worst node is paused, ms | 1,471 | 322 | 350 | Met, though one run had 351 |
| Rows at twice Ceph, of the 17 without QEMU | 7 | 7 | 13 | Missed |
| The worst of those rows, over Ceph | 0.88 | 1.02 | 1.2 | Missed |
| One stream, at depth 8 and at depth 1 | 0.88, 1.37 | 1.04, 1.52 | 2 | Missed |
| Disk bytes for each byte of those | 4.9, 4.5 | 1.6, 1.7 | 1.7 | Met, with 1.72 at depth 1 |
| A lone write's median, µs | 450 | 420 | 120 | Missed. The aim was set where 0.9.0 took 208 |

**The stalls of seconds are gone, and streams write a third of the bytes. The rates gained little.** One stream is still at half of [0.8.0's rate](figures-0.8.0.md#guests-disks-beside-ceph), on another VM.

These got worse than 0.9.0, with ranges that do not overlap. No cause was sought.

- The p99.9 of the minute of writes doubled, from 20 to 44 ms. [Pacing](pacing-writers.md) is meant to spread one long wait over many writes, so it is the likely cause.
- Sixteen streams are 8% slower.
- After the minute of writes, sequential reads are 8% slower and random ones 4%. Cold sequential reads are 3% slower.

`bench/disk-io.sh FLOCKSHIFT 1` followed each turn. The last column is from the turns of 0.10.0.

| Operations a second | 0.9.0 | 0.10.0 | qemu-nbd |
|---|---|---|---|
| First sequential read, 128 KiB | 4971, 5851, 6282 | 5120, 5198, 5224 | 2852, 3568, 3413 |
| First sequential read, 1 MiB, depth 8 | 1143, 1185, 1143 | **948, 1085, 1024** | 941, 977, 1067 |
| Cached random read | 9622, 10083, 10818 | 9408, 10222, 10815 | 7451, 7404, 7983 |
| The same at depth 16 | 102712, 102638, 106584 | 82574, 106158, 99519 | 24117, 32366, 29572 |
| Cached sequential read, 1 MiB, depth 8 | 3116, 3217, 3186 | 2532, 3152, 3663 | 1345, 1341, 1403 |
| Write and flush | 893, 939, 942 | 839, 936, 879 | 2293, 2176, 2088 |
| Random write | 1886, 1866, 1975 | 1900, 2219, 2155 | 6135, 6459, 6633 |
| The same at depth 16 | 9792, 10547, 10347 | 10559, 11505, 11860 | 29847, 32867, 32384 |
| Sequential write, 1 MiB, depth 8 | 227, 194, 184 | 235, 251, 249 | 701, 665, 705 |

## Live moves and commands

Those turns also ran `bench/live-crowd.sh FLOCKSHIFT 1 50`, which makes three moves, with the data in memory. It checks nothing inside the guests.

| | 0.9.0 | b4e91bae |
|---|---|---|
| Until all run, s | 6.6, 4.8, 5.1; 5.4, 5.1, 4.0; 4.6, 4.8, 5.0 | 4.1, 4.0, 4.8; 4.2, 5.4, 4.1; 4.5, 4.9, 4.1 |
| `pause_ms` | 285, 395, 281; 324, 291, 370; 406, 399, 396 | 354, 365, 368; 374, 268, 278; 352, 356, 272 |

Release 0.6.0 had reported pauses of [239 to 254 ms](real-guests-0.6.0.md#beside-qemus-own-migration), on another machine. `bench/commands.sh` ran only on b4e91bae, and [the manual](../docs/performance.md#commands) has its ranges.
