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

## After the later fixes

The same on 7cf2c10, with `bench/disk-io.sh` for the last row.

| | 0.6.0 | With the fixes |
|---|--:|--:|
| A first move, until running, s | 3.17, 2.96, 3.05 | 3.28, 3.42, 3.33 |
| A repeat move, until running, s | 0.87, 0.86, 0.86 | 0.85, 0.90, 0.81 |
| A storm of 50 clones, until running, s | 1.95, 1.63, 1.59 | 1.92, 1.81, 1.79 |
| The storm, until complete, s | 3.30, 3.22, 3.15 | 3.16, 3.60, 3.62 |
| Writes of 4 KiB with a flush, a second | 670, 724, 710 | 589, 626, 645 |
| A snapshot of a busy disk, ms | 43, 41, 43 | 43, 48, 39 |
| A live move's pause, ms | 191, 187, 191 | 198, 193, 182 |
| Writes of 4 KiB with a flush over existing data, a second | 742, 772, 664 | 568, 612, 530 |

By the medians, a first move runs 9% later and the storm 11%, and flushed writes are 12% and 23% fewer.

## After the fixes to restores and absent chunks

The same on 1dbf63a. Its second run waited 23 s in all for a processor, and no other run over 5 s.

| | 0.6.0 | With the fixes |
|---|--:|--:|
| A first move, until running, s | 3.08, 3.02, 3.32 | 3.26, 3.48, 3.20 |
| A repeat move, until running, s | 0.91, 0.82, 0.85 | 0.88, 0.90, 0.78 |
| A storm of 50 clones, until running, s | 1.67, 1.65, 1.66 | 1.68, 1.99, 1.71 |
| The storm, until complete, s | 3.02, 2.89, 2.88 | 3.55, 3.41, 3.13 |
| Writes of 4 KiB with a flush, a second | 713, 685, 677 | 674, 558, 646 |
| A snapshot of a busy disk, ms | 42, 46, 45 | 38, 48, 44 |
| A live move's pause, ms | 201, 190, 204 | 194, 214, 196 |

By the medians, a first move runs 6% later, the storm completes 18% later, and flushed writes are 6% fewer.

## After the fixes to the catalog's file and to copies

The same on ba47a68.

| | 0.6.0 | With the fixes |
|---|--:|--:|
| A first move, until running, s | 3.05, 3.16, 3.23 | 3.20, 3.13, 3.23 |
| A repeat move, until running, s | 0.78, 0.67, 0.84 | 0.86, 0.89, 0.80 |
| A storm of 50 clones, until running, s | 1.58, 1.60, 1.61 | 1.76, 1.88, 1.81 |
| The storm, until complete, s | 2.95, 2.98, 2.83 | 3.05, 3.22, 3.02 |
| Writes of 4 KiB with a flush, a second | 730, 727, 645 | 595, 541, 645 |
| A snapshot of a busy disk, ms | 40, 37, 47 | 43, 45, 45 |
| A live move's pause, ms | 195, 194, 196 | 194, 201, 195 |

By the medians, a repeat move runs 11% later and the storm 13%, and flushed writes are 18% fewer.

## After the fixes to hooks and restored journals

The same on a56740f.

| | 0.6.0 | With the fixes |
|---|--:|--:|
| A first move, until running, s | 3.32, 3.01, 3.20 | 3.37, 3.30, 3.12 |
| A repeat move, until running, s | 0.85, 0.90, 0.67 | 0.76, 0.90, 0.76 |
| A storm of 50 clones, until running, s | 1.73, 1.66, 1.58 | 1.69, 1.86, 1.78 |
| The storm, until complete, s | 2.86, 3.24, 2.91 | 2.99, 3.28, 2.90 |
| Writes of 4 KiB with a flush, a second | 754, 666, 770 | 525, 616, 672 |
| A snapshot of a busy disk, ms | 41, 42, 37 | 51, 45, 44 |
| A live move's pause, ms | 191, 189, 188 | 200, 195, 198 |

By the medians, flushed writes are 18% fewer. The storm runs 7% later, a snapshot takes 4 ms longer, and the pause 9 ms.

## After the fixes to late offers and stuck arrivals

The same on 9e861c4.

| | 0.6.0 | With the fixes |
|---|--:|--:|
| A first move, until running, s | 3.16, 3.11, 3.29 | 3.09, 3.36, 3.20 |
| A repeat move, until running, s | 0.67, 0.90, 0.65 | 0.88, 0.89, 0.87 |
| A storm of 50 clones, until running, s | 1.60, 1.75, 1.62 | 1.85, 1.78, 1.70 |
| The storm, until complete, s | 2.93, 3.12, 3.14 | 3.03, 2.97, 3.25 |
| Writes of 4 KiB with a flush, a second | 730, 700, 717 | 582, 546, 652 |
| A snapshot of a busy disk, ms | 42, 41, 43 | 47, 46, 44 |
| A live move's pause, ms | 189, 188, 189 | 203, 201, 190 |

By the medians, flushed writes are 19% fewer. The storm runs 10% later, a snapshot takes 4 ms longer, and the pause 12 ms. A repeat move runs 0.2 s later, which is within 0.6.0's range.
