# What the fixes of 0.9.0 cost

Release builds of 363d1411 (0.8.0) and aca872bd took three turns each on an idle 32-core AMD EPYC VM.

```sh
bench/disk-io.sh target/release/flockshift 1
ONLY=fast-link bench/moves.sh target/release/flockshift main --seed 1
```

| Each run, in order | 0.8.0 | aca872bd | Ratio of medians |
|---|---|---|--:|
| Sequential 1 MiB writes at depth 8, a second | 360, 354, 372 | 234, 208, 168 | 0.58 |
| 4 KiB write and flush, a second | 1,035, 1,093, 1,158 | 930, 803, 830 | 0.76 |
| 4 KiB random writes at depth 1, a second | 2,039, 2,459, 2,485 | 1,998, 1,718, 1,755 | 0.71 |
| 4 KiB random writes at depth 16, a second | 11,051, 11,885, 12,830 | 10,561, 9,943, 9,868 | 0.84 |
| A move at 1 Gbit/s with the base at both sites: running after, s | 2.44, 2.79, 2.45 | 2.65, 2.26, 2.56 | 1.04 |

Each row of writes lasts 2 s, and is noisy: `qemu-nbd`, which did not change, gave medians of 7,024 and 5,829 at depth 1 in the same turns.

The fixes were not timed one by one. By the code, the first row pays for [one path for writes](one-path-for-writes.md), the second for
[the flush log's summary](flush-log-summary.md), and all small writes for appends that no longer run on the runtime's threads.

## Moves, on 2de1cb0e

The same method, with enrolled keys, confined guests and needs.

```sh
ONLY='base-missing repeat' bench/moves.sh target/release/flockshift main --seed 1 --vms 6
```

| Each run, in order | 0.8.0 | 2de1cb0e |
|---|---|---|
| A first move: running after, s | 4.76, 4.39, 3.74 | 3.70, 3.76, 4.14 |
| A repeat move: running after, s | 0.60, 0.60, 0.60 | 0.75, 0.68, 0.64 |
| Its downtime, s | 0.30, 0.31, 0.29 | 0.42, 0.36, 0.32 |
| Processor time of a whole run, s | 241, 235, 245 | 261, 254, 266 |

The last three rows are worse in every run. A first move was complete after 29.1 to 29.5 s with either.

Not timed: locks and revocations, and a salvage of a large disk.
