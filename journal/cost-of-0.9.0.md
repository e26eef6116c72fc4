# What the fixes of 0.9.0 cost

Release builds of 363d1411 (0.8.0) and ee9a469e took three turns each on an idle 32-core AMD EPYC VM.

```sh
bench/disk-io.sh target/release/flockshift 1
ONLY='base-missing repeat' bench/moves.sh target/release/flockshift main --seed 1 --vms 6
```

| Each run, in order | 0.8.0 | ee9a469e | Ratio of medians |
|---|---|---|--:|
| Sequential 1 MiB writes at depth 8, a second | 361, 324, 341 | 204, 179, 181 | 0.53 |
| 4 KiB write and flush, a second | 1,125, 970, 999 | 837, 878, 831 | 0.84 |
| 4 KiB random writes at depth 1, a second | 2,511, 2,333, 2,273 | 1,851, 1,870, 1,795 | 0.79 |
| 4 KiB random writes at depth 16, a second | 12,033, 10,743, 11,589 | 10,030, 8,973, 8,612 | 0.77 |
| A first move: launch, s | 1.66, 1.64, 1.69 | 1.70, 1.74, 1.81 | 1.05 |
| Running after, s | 3.94, 3.97, 4.16 | 4.07, 3.92, 4.29 | 1.03 |
| A repeat move: launch, s | 0.43, 0.42, 0.43 | 0.45, 0.46, 0.55 | 1.07 |
| Running after, s | 0.78, 0.64, 0.63 | 0.73, 0.73, 0.80 | 1.14 |
| Downtime, s | 0.45, 0.32, 0.32 | 0.40, 0.39, 0.43 | 1.25 |
| Processor time of both scripts, s | 402, 374, 338 | 406, 412, 377 | 1.09 |

Writes and launches were worse in every run. With either build, the moves were complete after 29 s and 2 s, with the same link bytes to within 1%. The ranges of reads overlapped.
Each row of writes lasts 2 s, and is noisy: `qemu-nbd`, which did not change, was 2 to 14% slower in the later build's turns.

The fixes were not timed one by one. By the code, the first row pays for [one path for writes](one-path-for-writes.md), the second for
[the flush log's summary](flush-log-summary.md), and all small writes for appends that no longer run on the runtime's threads.

Not timed: a move of scattered changes, now that no bundles are made; the search for held blocks; locks and revocations; and a salvage of a large disk.

## Earlier builds

The same method, against 0.8.0 in the same turns.

| Build | Ratios of medians |
|---|---|
| aca872bd, with the fixes to writes | The four rows of writes: 0.58, 0.76, 0.71 and 0.84 |
| 2de1cb0e, with enrolled keys and confined guests | A repeat move's start 1.13, and its downtime 1.20. Processor time of the moves 1.09. All were worse in every run |
