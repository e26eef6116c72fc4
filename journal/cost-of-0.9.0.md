# What the fixes of 0.9.0 cost

Release builds of 363d1411 (0.8.0) and 1dba5e94 took three turns each, with no warm-up, on a 32-core AMD EPYC VM that ran nothing else.

```sh
bench/disk-io.sh target/release/flockshift 1
ONLY='base-missing repeat' bench/moves.sh target/release/flockshift main --seed 1 --vms 6
```

| Each run, in order | 0.8.0 | 1dba5e94 | Ratio of medians |
|---|---|---|--:|
| Sequential 1 MiB writes at depth 8, a second | 364, 374, 362 | 240, 196, 135 | 0.54 |
| 4 KiB write and flush, a second | 1,089, 1,230, 1,177 | 834, 814, 972 | 0.71 |
| 4 KiB random writes at depth 1, a second | 2,328, 2,488, 2,437 | 2,092, 1,871, 1,858 | 0.77 |
| 4 KiB random writes at depth 16, a second | 11,995, 12,413, 11,720 | 10,992, 9,584, 7,506 | 0.80 |
| First sequential 128 KiB reads at depth 1, a second | 5,953, 5,447, 5,224 | 4,808, 5,251, 4,303 | 0.88 |
| First sequential 1 MiB reads at depth 8, a second | 1,185, 1,041, 1,153 | 877, 1,049, 921 | 0.80 |
| Cached 4 KiB random reads at depth 1, a second | 11,514, 11,158, 10,745 | 9,182, 10,886, 9,644 | 0.86 |
| Cached 4 KiB random reads at depth 16, a second | 108,312, 108,130, 99,935 | 97,898, 105,801, 100,728 | 0.93 |
| Cached sequential 1 MiB reads at depth 8, a second | 2,957, 3,544, 3,131 | 2,913, 3,982, 3,124 | 1.00 |
| A first move: launch, s | 1.61, 1.13, 1.67 | 1.82, 1.62, 1.69 | 1.05 |
| Running after, s | 3.94, 3.86, 4.10 | 4.28, 3.89, 4.25 | 1.08 |
| Downtime, s | 2.47, 2.89, 2.58 | 2.63, 2.37, 2.74 | 1.02 |
| Complete after, s | 29, 29, 30 | 29, 29, 35 | 1.00 |
| A repeat move: launch, s | 0.40, 0.40, 0.40 | 0.43, 0.43, 0.63 | 1.08 |
| Running after, s | 0.60, 0.61, 0.60 | 0.68, 0.66, 0.97 | 1.13 |
| Downtime, s | 0.29, 0.31, 0.29 | 0.34, 0.35, 0.54 | 1.21 |
| Processor time of both scripts, s | 368, 359, 388 | 369, 375, 447 | 1.02 |
| The VM's processors waited for its host, s | 0.8, 0.5, 33 | 1.1, 0.8, 583 | |

Writes, and a repeat move's launch, start and downtime, were worse in every run. The other ranges overlapped, though the medians of four rows of reads were lower.
With either build, a repeat move was complete after 2 s, and both moves had the same link bytes to within 1%.

The VM's host was busy during the third turns, above all that of 1dba5e94, as the last row shows. Those runs count in the medians.
The rows of reads and writes come from jobs limited to 2 s, and are noisy. In the later build's turns `qemu-nbd`, which did not change,
had 0.95 to 1.13 times its median rate of writes, and 0.81 to 0.93 times that of reads.

The fixes were not timed one by one. By the code, the first row pays for [one path for writes](one-path-for-writes.md), the second for
[the flush log's summary](flush-log-summary.md), and all small writes for appends that no longer run on the runtime's threads.

Not timed: a move of scattered changes, now that no bundles are made; the search for held blocks; locks and revocations; and a salvage of a large disk.

## Earlier builds

The same method, against 0.8.0 in the same turns.

| Build | Ratios of medians |
|---|---|
| aca872bd, with the fixes to writes | The four rows of writes: 0.58, 0.76, 0.71 and 0.84 |
| 2de1cb0e, with enrolled keys and confined guests | A repeat move's start 1.13, and its downtime 1.20. Processor time of the moves 1.09. All were worse in every run |

### ee9a469e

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
