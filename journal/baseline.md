# The baseline

Commit `68a7496` is the first in which `dev up`, `demo` and `bench` work. Nothing in it had been tuned end
to end. Its own `bench` knows only four cases, so it is measured by a later harness:

```sh
bench/moves.sh NEW_BINARY single --binary BASELINE_BINARY --seed 1
```

The machine was an otherwise idle 32-core AMD EPYC VM. [Performance](../docs/performance.md) describes the
cases. The first nine ran side by side with seeds 1 and 3, and the last two with seed 2. Pairs are the two
seeds.

| Case | Launched, s | Running, s | Local boot, s | Complete, s | Bytes over the minimum | Link fill, % | Boot miss, median trips |
|---|---|---|---|---|---|---|---|
| Base held | 6.1, 5.4 | 8.6, 7.3 | 0.2, 0.2 | 51, 49 | 1.27, 1.28 | 61, 65 | 2.3, 1.9 |
| Repeat | 2.7, 1.8 | 4.2, 3.3 | 0.8, 0.3 | 7, 6 | 0.76, 0.77 | 51, 60 | 2.8, 5.6 |
| Base missing | 8.8, 6.5 | 14.0, 10.2 | 0.6, 0.2 | 76, 74 | 1.16, 1.17 | 64, 67 | 2.8, 2.5 |
| Never booted | 0.8, 0.7 | 14.7, 11.0 | 0.6, 0.2 | 76, 75 | 1.17, 1.17 | 64, 66 | 2.3, 2.1 |
| Storage node killed | 7.8, 6.7 | 13.6, 10.5 | 0.7, 0.5 | 76, 76 | 1.16, 1.17 | 64, 65 | 2.9, 2.4 |
| Link node killed | 9.8, 8.5 | 14.6, 12.1 | 0.4, 0.2 | 78, 77 | 1.17, 1.17 | 62, 64 | 2.7, 2.1 |
| Catalog leader killed | 9.2, 7.7 | 14.1, 11.5 | 0.4, 0.4 | 77, 77 | 1.16, 1.17 | 63, 65 | 2.8, 2.4 |
| Collection running | 8.6, 7.0 | 14.1, 10.7 | 0.4, 0.2 | 77, 78 | 1.16, 1.17 | 63, 64 | 3.1, 2.5 |
| Repeat of 6% beside other traffic | 3.7, 2.9 | 5.3, 4.4 | 0.6, 0.5 | 14, 12 | 0.77, 0.79 | 56 + 29, 65 + 22 | 1.5, 2.9 |
| 20 moves, median (worst) | 9.3 (10.4) | 9.8 (10.9) | 0.5 | 53 | 1.26 | 64 | 1.3 |
| 1,000 clones, median (worst) | 1.3 (1.7) | 5.8 (6.0) | 1.2 | 60 | 1.20 | 73 | 3.7 |

The set `few`, four clusters side by side, with seed 1:

| Case | Launched, s | Running, s | Local boot, s | Complete, s | Bytes over the minimum | Link fill, % | Boot miss, median trips |
|---|---|---|---|---|---|---|---|
| Base missing | 5.3 | 8.4 | 0.2 | 65 | 1.16 | 74 | 1.7 |
| Base at both sites | 4.0 | 5.6 | 0.1 | 39 | 1.16 | 73 | 1.7 |
| The same at 1 Gbit/s | 2.4 | 3.4 | 0.3 | 10 | 1.16 | 28 | 1.3 |
| Base missing, beside other traffic | 8.4 | 11.0 | 0.1 | 67 | 1.16 | 36 + 50 | 1.9 |

In the first table, with the base missing, a read that missed after the boot took a median of 1.5 round
trips and a p99 of 3.4 to 4.0. The largest storage node peaked at 0.9 to 1.6 GB.
The night was not run on this commit.

Nine clusters at once kept about three quarters of the cores busy over a whole run, set-up and checks
included, so those rows are somewhat worse than a lone run would be.
