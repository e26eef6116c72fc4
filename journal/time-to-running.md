# Time to running, and the targets that are missed

[Performance](../docs/performance.md) has the present figures. This is where the time and bytes go, and what
was tried.

## A move's timeline

`flockshift bench --timeline` prints the link's bytes by class. With the base held, 20 VMs of 128 MB and
100 Mbit/s, one move on a busy machine went like this:

| Step | Seconds | Limited by |
|---|--:|---|
| Offer, profiles, map pages, and the window's growth from 128 KiB | about 1.3 | round trips |
| The boot set, 25 MB in all | 2.2 | the link |
| Hand-over and launch | 0.5 | round trips |
| The boots' misses, one after another in each VM | 2.5 | round trips and the link's queue |

The boot set alone takes two thirds of the 3 s allowed. At 1 Gbit/s the target is met, and what remains is
the chains of round trips. Misses during a boot cost more than later ones for two reasons that show in the
pacer's log: slow pieces during staging let the window grow to four times what the link holds, and it takes
4 s to come down; and demand reads are not paced at all.

## What was tried

`time-to-running/switches.patch` applies to `c96bb26` and turns each idea on by an environment variable.
20 VMs of 128 MB at 100 Mbit/s, one seed, one run each, four or five side by side on an otherwise idle
machine. Gaps under about 0.4 s are noise.

| Base missing | Launched | Running | Downtime | Fill | Boot miss, median / p99 trips |
|---|--:|--:|--:|--:|--:|
| As it was | 4.2 | 6.9 | 2.8 | 83% | 2.2 / 4.2 |
| **A: no guesses around a fault inside the profile** | 4.3 | 6.7 | 2.5 | 84% | 1.7 / 3.2 |
| No guesses at all | 4.2 | 7.5 | 3.4 | 85% | 2.3 / 5.3 |
| B: on a queue, cut the window to what is in flight | 4.8 | 7.0 | 2.4 | 76% | 1.6 / 2.9 |
| C: space credits at 1.15 times the rate, not 1.5 | 4.3 | 6.7 | 2.4 | 82% | 1.6 / 3.6 |
| Cap the window near twice what the link holds | 4.9 | 7.2 | 2.5 | 76% | 1.7 / 3.0 |
| Pieces of half the size, for 0.6% more bytes | 4.4 | 6.5 | 2.2 | 82% | 1.5 / 2.3 |
| Boot sets at zstd level 3, not 9 | 4.5 | 6.8 | 2.4 | 81% | 1.6 / 3.3 |
| A, B and C | 5.1 | 7.7 | 2.8 | 74% | 1.9 / 2.5 |
| The same, launching at once | 0.5 | 6.1 | 5.7 | 77% | 1.5 / 3.4 |

| Running / downtime | As it was | A | A, B and C | The same, launching at once |
|---|--:|--:|--:|--:|
| Never booted | 8.2 / 7.8 | 7.7 / 7.4 | 7.5 / 7.2 | |
| Base held | 4.4 / 1.3 | | 4.7 / 1.4 | 4.0 / 3.6 |
| Base held, 1 Gbit/s | | | 3.3 / 1.1 | 2.5 / 2.1 |
| Repeat | 1.6 / 1.2 | | 1.6 / 1.2 | |

- I expected a tighter window to win seconds. It shortens misses and loses as much in staging, because a
  piece spends a varying time off the link and a tight window then leaves the link idle. This is the curve in
  [Pacing](link-pacing.md), and getting off it needs pacing at the source.
- Only A was kept. It won both its comparisons and removes work, though neither gain is clear of the noise,
  and the later runs of `single` showed none.
- Launching at once gains 0.7 to 1.6 s, and adds 1 to 3 s of downtime with no bound on a slow link. Stopping
  the guests when about a second of staging remains should get most of the gain. It was not built.
- A flock that never booted is launched at once, and its guests outrun the borrowed profile: about 1,000 of
  4,000 reads miss, against 250. Boot sets are sent a few disks at a time, so the last disks get theirs late.
  Interleaving them was not tried.
- A killed catalog leader added 0.9 and 2.7 s, all before the launch. An earlier commit measured 0.8 s. The
  slow run was the one short of CPU, and was not looked into further.

## Fill

The figure includes the first and last seconds of a job, when little is in flight. It is 87% with CPU to
spare and under 80% without. The pacer's floor is a quarter of its best recent rate, which halves only every
10 s. So when capacity falls tenfold it overfills the link for some time, at other traffic's cost. The floor
is what keeps greedy traffic from starving a move, so it was left.

## Two mistakes in measuring

- rsync first took 672 s and casync 422 s. `socat`, which carried their traffic, sleeps a second whenever a
  non-blocking write would block. With that fixed they took 26 and 62 s.
- Nine clusters side by side looked light, since each link is slow. Each link node picks its zstd level as if
  it had all the cores, and the same move takes 7.9 to 8.8 s among four clusters and 11.8 to 14.4 s among nine.
