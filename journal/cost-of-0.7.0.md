# What the fixes cost

`bench/six-paths.sh`, on 0.6.0 and 58d3a73 in turn, three times each, on an otherwise idle 32-core AMD EPYC VM. The cases are small.

| | 0.6.0 | With the fixes |
|---|--:|--:|
| A first move, until running, s | 3.28, 3.16, 2.85 | 3.32, 3.11, 3.14 |
| A repeat move, until running, s | 0.92, 0.84, 0.88 | 0.81, 0.86, 0.90 |
| A storm of 50 clones, until running, s | 1.76, 1.66, 1.57 | 1.84, 1.84, 1.84 |
| Writes of 4 KiB with a flush, a second | 633, 627, 639 | 511, 570, 541 |
| A snapshot of a busy disk, ms | 45, 42, 44 | 46, 45, 43 |
| A live move's pause, ms | 195, 199, 195 | 215, 206, 202 |

By the medians, flushed writes are 15% fewer, the storm takes 11% longer and the pause 6%. The other rows are within 0.6.0's range.
A flush now takes a second sync. No fix was measured alone.
