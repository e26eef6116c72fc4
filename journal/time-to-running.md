# Time to running, and the targets that are missed

[Performance](../docs/performance.md) has the present figures. This is where the time and bytes go, and what
was tried.

## Where the time went

`flockshift bench --timeline` prints the link's bytes by class. With the base held, 20 VMs of 256 MB and
100 Mbit/s, on six busy cores:

| | Release 0.1.0 | Now |
|---|--:|--:|
| First data, after the offer and two round trips | 0.4 s | 0.4 s |
| The boot set, with its pages | 28 MB | 22 MB |
| The link idle during the hand-over | 0.4 s | none |
| Launched | 3.6 s | 1.3 to 2.5 s |
| Misses, and guesses around them | 4 + 19 MB | 2 + 13 MB |
| Running | 5.7 s | 3.9 to 4.1 s |

I had taken the boots' 2 s for chains of round trips. The timeline showed a full link: each miss brought
768 KiB of guesses, so a move sent 50 MB before it ran, and 50 MB take 4 s.

**The limit.** The link is now busy from the first data to the last boot read, so what remains is bytes: 37 MB
take 3.0 s. The boot set alone ends at 2.3 s. A tenth of these boots is data that no other disk has, which is
about 10 MB compressed, and a boot takes 14 times as long on this link as a real one on 10 Gbit/s. Three seconds would
need nearly perfect guesses, or parts of chunks, which cannot be checked against a fingerprint.

## What was changed

- Pacing at the source: see [Pacing](link-pacing.md).
- Pages have one lane on each node, always open, so siblings' leaves meet in one zstd stream.
- A boot set brings all of a small map while its profile is read, and a launched move brings the rest of a
  large one next. A miss then costs one trip.
- The link node makes the guesses, by place, so they can be coded against like data. Only the next 256 KiB go
  ahead of boot sets, and the rest widens with the link's rate.
- Guests stop when 1.5 s of staging remain, and staging's tasks outlive the hand-over by 300 ms.

`time-to-running/overlap.patch` applies to `10010e6` and has a switch for each. Base held, one run a cell
unless it lists more. Gaps under 0.4 s are noise.

| | 256 MB: launched | Running | Downtime | 128 MB: launched | Running | Downtime |
|---|--:|--:|--:|--:|--:|--:|
| Stop when all is staged | | | | 2.5 | 3.8 | 1.4 |
| **Stop 1.5 s before** | 2.5, 2.3, 1.4 | 4.1, 4.1, 4.0 | 2.2, 2.1, 2.8 | 1.0 | 3.1 | 2.2 |
| Stop 3 s before | 1.3 | 3.9 | 2.8 | | | |
| Stop at once | 0.4 | 4.2 | 3.9 | 0.3 | 3.5 | 3.2 |
| Guess 96 KiB, stop 1.5 s before | | | | 2.2 | 4.1 | 2.2 |
| Guess 128 KiB, stop 3 s before | 1.7 | 3.8 | 2.3 | | | |
| Boot sets one disk after another | 1.8 | 3.7 | 2.2 | | | |

- Once the link is always busy, when to stop hardly changes the time to running, and does change the downtime.
  The 1.5 s were kept because a real guest takes longer than that to shut down.
- It gives something up: when `move` returns, a boot may still need the link.
- Interleaving gained nothing here, against my expectation. It is kept for flocks that launch at once, where it was
  not measured alone. One that never booted, with 128 MB disks, went from 8.9 to 6.9 s when borrowed profiles
  were ordered by time and not by donor, but other changes came in the same build.
- I first put the hosts' prefetch behind all staging, since it names chunks by fingerprint and costs more bytes.
  Its batches then waited to the end, the caches stayed cold, and running took 5.3 s. It now follows 3 MiB behind,
  which with two fixes to the pacer gave 4.1 s.

## Missed at that point

- **A killed link node** added 2.03 s. The guests were launched 0.8 s sooner than without the kill, and had 693
  misses against 432. The forecast probably stops counting the dead node's tasks, and a new pacer starts from
  24 Mbit/s. Neither was changed.
- **1 Gbit/s on six cores** took 4.8 s, where 0.1.0 took 3.1 s. My guess is that bulk and wide guesses take the CPUs
  that the guests need. Two runs to test that were swamped by other work, and showed nothing.

## At `e2870c6`, three seeds beside 0.1.0

The figures above are single runs, one case at a time. The whole of `main`, on an idle machine and in turn with 0.1.0,
changed some verdicts. [The raw lines](time-to-running/e2870c6.txt) are kept. None of the causes below was tested.

- **A killed link node is met:** 0.21 to 0.24 s more in all three runs. The 2.03 s did not recur, and nothing was
  done about it, so it may.
- **Fill is missed in two runs of three:** 88%, 95% and 88% with the base missing, where one cluster alone with its
  data in memory had 97%. Here twelve share the cores and one disk. Just after a tenfold fall, other traffic
  keeps its half, but ours got 46%, 32% and 38%, where the single run had 45%.
- **1 Gbit/s is missed by both builds,** at medians of 4.7 and 5.0 s. Launch came sooner (1.7 against 2.8 s) and the
  boot took longer: its p99 miss was 9 to 19 round trips against 4 to 6. Beside other traffic it is worse too, 7 to 11
  against 3 to 4. Those two are regressions.
- **Never booted did not clearly gain:** 8.2 to 9.2 s against 7.3 to 10.8 s. The 12 to 16 s once recorded for 0.1.0
  came from nine moves begun at once. Its repeat move was as fast as today's, too.
- **The storm sent 119 chunks again,** where 0.1.0 sent none, so "each chunk crosses once" is now missed. Its p99 miss
  was 1.5 s, and a guest asks again after waiting 1 s on a slower fetch.
- **Link bytes with the base only at the destination are met** in all three runs, at 1.12 to 1.13.
- **The night ran later:** a median of 16.6 s against 7.0 s, though it ended as soon, after 59 s against 61. Its guests now
  write, the seed differs and the machine was loaded, so the runs do not say which is to blame. [It was the load](night.md).
- **Five minutes of misses are still missed.** `long` first ran at a load over 100, and took 2.3 and 8.0 round trips.
  A second run on the same four cores, with less other work, took 1.33 and 2.7.
- **Real-sized boots** (`large`) ran 10.01 s after a local boot, of which 9.3 s came after the launch.

## At `4cc464c`, with cores for each case

[The raw lines](time-to-running/4cc464c.txt) are kept, and so are [those of `055c926`](time-to-running/055c926.txt), whose twelve clusters still shared the cores.

- **Much of what had been missed was the harness.** Eleven other clusters compress at level 16 or 19 whenever they have a core. Alone, the 1 Gbit/s case ran
  after 2.1 s instead of 3.5, and release 0.2.0 gained as much. What was left of its slow misses led to [overtaking](overtaking.md).
- **A held base is missed by about 0.25 s, and at worst 0.6.** The link is full from the first data to the last read, as above. [Smaller guesses](read-around.md#how-much-goes-ahead-of-boot-sets)
  won about 0.2 s, and no setting won more.
- **Fill at 1 Gbit/s is 60%,** of a copy that lasts 5 s. The first second goes on the offer and the rate's climb, and bulk begins only after the hand-over.
- **Just after a tenfold fall ours is 41 to 44%,** of a copy of 19 s that includes the pacer finding the new rate.
- **A killed link node or leader has 70 to 130 chunks sent again.** They were in flight, which the promise allows.

## Not built

- **A missed page and its chunks in one trip.** The destination cannot know what it lacks until it has the page,
  so the source would send chunks that were confirmed already. Bringing maps early keeps that promise. It costs a
  large clone its leaves' coding against a sibling: up to 0.1% of its size.
- **The source pushing pages and a chunk list.** It would save about two trips, 0.2 s.
- **Inferring a basis before staging.** Block hashes in each request ([Coding](link-coding.md)) gave most of
  that with no trip.

## Tuning the window, which did not help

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
- Launching at once gains 0.7 to 1.6 s, and adds 1 to 3 s of downtime with no bound on a slow link.
- A flock that never booted is launched at once, and its guests outrun the borrowed profile: about 1,000 of
  4,000 reads miss, against 250. Boot sets are sent a few disks at a time, so the last disks get theirs late.
- A killed catalog leader added 0.9 and 2.7 s, all before the launch. An earlier commit measured 0.8 s. The
  slow run was the one short of CPU, and was not looked into further.

## Mistakes in measuring

- rsync first took 672 s and casync 422 s. `socat`, which carried their traffic, sleeps a second whenever a
  non-blocking write would block. With that fixed they took 26 and 62 s.
- Nine clusters side by side looked light, since each link is slow. Each link node picks its zstd level as if
  it had all the cores, and the same move takes 7.9 to 8.8 s among four clusters and 11.8 to 14.4 s among nine.
  A set's cases now begin their moves one at a time.
- The local boot was timed while other cases checked their bytes, which made it up to 1.5 s and flattered every
  comparison. It is now timed in the case's own turn.
