# What the rules against losses cost

`bench/six-paths.sh` on 4d407d2 and a1770ef in turn, three times each, on an otherwise idle 32-core AMD EPYC VM. No change was measured alone here.
[Epochs](epochs.md) has their own cost for a commit.

| | 0.7.0 | a1770ef |
|---|--:|--:|
| A first move, until running, s | 3.14, 3.24, 3.22 | 3.18, 4.59, 3.00 |
| A repeat move, until running, s | 0.85, 0.81, 0.86 | 0.85, 0.87, 0.71 |
| A repeat move, until complete, s | 1.03, 0.90, 1.04 | 1.13, 1.09, 1.14 |
| A storm of 50 clones, until running, s | 2.00, 1.81, 1.80 | 1.86, 1.70, 1.93 |
| Writes of 4 KiB with a flush, a second | 651, 632, 640 | 622, 657, 604 |
| A snapshot of a busy disk, ms | 41, 44, 39 | 42, 45, 43 |
| A live move's pause, ms | 190, 196, 188 | 196, 201, 194 |

A repeat move completes 0.1 s later, perhaps because its destination now waits for the source's word. The first move of 4.59 s is unexplained.
