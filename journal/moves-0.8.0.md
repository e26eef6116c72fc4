# The main job in 0.8.0

Two releases of fixes had gone by since moves were last timed in turn with an older build. [The manual](../docs/performance.md#moves) has the method.
These are all the runs, in the order of their seeds. 0.8.0 is 5e081a99.

| Case | Build | Seeds | Running, s | Complete, s | MB on the link | Largest node, MB |
|---|---|---|--:|--:|--:|--:|
| First move | 0.7.0 | 811 to 813 | 5.27, 5.43, 5.54 | 45.3, 45.4, 44.8 | 551, 551, 545 | 317, 325, 335 |
| | 0.8.0 | 811 to 813 | 5.12, 5.59, 5.82 | 45.5, 45.9, 45.4 | 554, 551, 548 | 343, 320, 353 |
| | Baseline | 821 to 823 | 7.59, 7.70, 6.67 | 67.6, 66.1, 67.5 | 630, 612, 626 | 1,344, 1,450, 1,292 |
| | 0.8.0 | 821 to 823 | 5.21, 5.10, 4.77 | 46.8, 44.8, 46.2 | 566, 546, 553 | 359, 332, 333 |
| Repeat move | 0.7.0 | 811 to 813 | 1.00, 0.77, 1.05 | 4.58, 4.63, 4.73 | 48.2, 48.2, 50.9 | 363, 380, 354 |
| | 0.8.0 | 811 to 813 | 1.24, 0.83, 0.91 | 4.76, 4.65, 5.40 | 47.8, 47.5, 51.0 | 361, 365, 413 |
| | Baseline | 821 to 823 | 2.35, 2.70, 2.02 | 5.06, 5.13, 5.11 | 46.5, 47.7, 47.6 | 1,035, 975, 1,016 |
| | 0.8.0 | 821 to 823 | 0.77, 1.09, 1.04 | 4.58, 4.78, 4.76 | 46.9, 48.4, 48.0 | 391, 384, 382 |
| Base at both sites, 1 Gbit/s | 0.7.0 | 811 to 813 | 2.62, 2.86, 2.69 | 4.18, 4.25, 4.37 | 345, 346, 344 | 346, 346, 349 |
| | 0.8.0 | 811 to 813 | 2.64, 2.56, 2.38 | 4.56, 4.48, 4.56 | 345, 347, 342 | 496, 482, 392 |

Against 0.7.0, time to running goes both ways, and the bytes are within 2%. **Completion is later in all nine pairs,** by 0.03 to 0.7 s, whatever the move's length.
That looks like a fixed cost, whose cause was not sought. At 1 Gbit/s the largest node also takes more memory.

The baseline has no `bench` with these cases, so that of 0.8.0 drove it, with `--binary`.

## The figures of 0.6.0

The manual had these before. "The last release" is 0.5.0.

Each case ran on three seeds, in turn with the last release, on 8 to 32 cores of a busy 32-core AMD EPYC VM, at raised priority and with the data in memory. Times are the median with the worst in brackets, and the other
cells are medians. The baseline is the first version that worked, and its figures are [from an earlier day](baseline.md).

| Case | Running, s | On the last release | On the baseline | Link bytes over the minimum | Link fill | A miss while booting, round trips |
|---|--:|--:|--:|--:|--:|--:|
| Repeat move, 3% changed | 0.9 (1.7) | 1.0 (1.1) | 3.3 to 4.2 | 0.78 | 82% | 1.2 |
| Base only at the destination | 3.3 (3.4) | 3.5 (3.6) | 7.3 to 8.6 | 1.06 | 95% | 1.3 |
| Base at both sites | 3.4 (3.4) | 3.4 (3.4) | 5.6 | 1.05 | 96% | 1.4 |
| The same at 1 Gbit/s | 2.3 (2.3) | 2.1 (2.1) | 3.4 | 1.10 | 65% | 1.2 |
| Base missing | 5.0 (5.7) | 5.3 (5.7) | 8.4 to 14 | 1.05 | 97% | 1.3 |
| The same, with a link node of each site killed | 5.0 (5.5) | 5.2 (6.9) | 12 to 15 | 1.05 | 96% | 1.3 |
| Never booted | 8.4 (8.4) | 7.9 (8.0) | 11 to 15 | 1.06 | 96% | 1.4 |
| Disks of 128 MB, beside traffic that offers half the link and gets it | 8.6 (9.0) | 8.6 (9.0) | | 1.07 | 47% | 1.5 |
| 20 moves at once, of 400 VMs of 32 MB over 200 Mbit/s: the last | 5.7 (5.8) | 5.3 (5.8) | 11 | 1.07 | 93% | 1.3 |

The **minimum** is one zstd-3 stream of the distinct 4 KiB blocks that the destination lacks. **Fill** counts from the request to the end. A **miss** is a read that took a round trip or more.
Three rows are slower than on the last release, by 5 to 10% here and by up to a fifth on other seeds. [The journal](one-scheduler.md#what-is-worse-than-050) says what was tried.

Six disks that hold the same small files in other orders send 1.01 times the minimum if whole folders are shuffled, and 1.35 times if single files are. [The journal](small-files.md) has the method.
