# One schedule, and one table of wanted chunks

## The problem

A link node decided what to ask for in five places: a queue, the lanes' loads, two memory bounds and the credits, joined by async code that read the clock. Only the pacer could be tested on virtual time.
What was wanted stood in a table of shared boot chunks, a list of hurried reads, the flights, and a table on the host. The sizes that switch behaviour were constants, so no small test reached a large site's paths.

## The design

`schedule/` is one plain value. It takes events and the time, and returns actions: fly this trip, finish this run, renew the lease, probe. `node/dispatch.rs` gives it a clock.

- **One table.** Every caller queues all of its chunks, and a chunk crosses on the trip of whichever reaches it first. So a more urgent caller raises a chunk's turn without any code for that.
  A chunk counts as done only for the job that stored it, since another may have a higher floor. Everyone else looks it up again.
- **Memory is taken before the claim.** One bound covers a trip from leaving until it is durable. Before, a piece that had arrived could wait for room behind a paused storage node, with a guest waiting on it.
- **A trip that has not left gives a chunk up** to a guest. Before, the guest waited while that trip waited 2 s for a paused node to answer its other claims.
- One descent serves every walk of one map, a job has one plan, and `Tuning` holds eleven sizes. The calls of 0.5.0's transfers are gone.

| On 34 machines at 1 Gbit/s, single runs | Before | After |
|---|--:|--:|
| Longest read beside a paused link node of each site, s | 2.2 | 0.74 |
| The same for a storage node | 2.0 | 0.82 |
| Longest read with no fault | 0.8 to 2.5 | 0.2 to 0.6 |

The two changes to waiting were not measured apart.

**The code is not smaller, though the aim was half.** Without tests, `link` had 9,459 lines in 0.5.0 and has about 10,350, with 211 constants for 221 and 24 calls for 31. About 700 of the lines are new features:
live moves' parcels, patches and [borrowed blocks](small-files.md). The schedule's explicit states take as many lines as the guards and channels that they replaced. Halving it would mean dropping the lanes, the walk's two pools
or the guesses around a miss, and each of those has a measured gain.

## What each mechanism gains

[`switches.patch`](one-scheduler/switches.patch) turns each off by an environment variable. Cells are the median seconds to running over ten seeds of `flockshift bench`, each seed on an 8-core VM of its own.
**Fast** is 20 VMs at 1 Gbit/s, where those cores are the limit. **Never** has no profile, at 100 Mbit/s. **Twenty** is twenty moves at 200 Mbit/s, with small disks. Seeds differ by about 20% either way.
Each row compares runs that took turns, on the build of that hour, so only a row's own cells can be compared.

| Mechanism | With | Without | Fate |
|---|--:|--:|---|
| Boot pieces leave the gate 40 ms early | twenty 6.6, never 6.1 | 5.7, 6.3 | **Removed.** It had been added for twenty, on three seeds. In the simulation it raised a miss's p99 from 1.2 round trips to 1.6 |
| Guests' reads are taken out before the link is divided | never 6.5 | 6.4 | Added. No gain here, but in the simulation a miss beside a boot set takes 1.11 round trips for 1.22 |
| The rest of a file crosses with a miss | fast 3.6 | 3.8 | Kept, on [its first figures](large-misses.md). These disks are small |
| The source reads when it hears of a miss | fast 3.6 | 3.6 | Kept, on [its first figures](one-call-a-miss.md#at-full-size), which are of a large site |
| Held blocks | fast 3.6, and 1.12 of the minimum | 3.5, and 1.16 | Kept |
| Bulk yields its processor to misses | fast 3.1 | 3.3 | Kept. The copy ends 1.3 s later for it |
| Hosts' prefetches follow staging | fast 3.6 | 3.7 | Kept, on [a real disk's figures](#the-doubtful-ones-on-real-boots) |
| Notice from the profiles alone | fast 3.6 | 4.0 | Kept |
| Bulk around a lost guest's reads | never 6.1, and 1.11 | 6.2, and 1.10 | Kept, on the same. These guests read at random |
| A boot set's weight of 128, not 16 | twenty 6.6 | 6.0 | Not adopted |

Four mechanisms went without a switch, so their gains are known only from the totals:

| Removed | Had gained | Now |
|---|---|---|
| The host's table of pieces that follow a miss | About 5 ms for each later read of a file, by arithmetic | The link node's table finds the trip, for one more call |
| Upper pages that skipped the queue | Never measured alone | They lead the queue, and obey the cap |
| The first elder's head start on the search for families | One round trip, by arithmetic | The plan comes first |
| The list of hurried reads | Never measured alone | The table drops what is on its way |

### The doubtful ones, on real boots

Synthetic guests showed no gain for two mechanisms, and I meant to delete both. Recorded Debian boots reversed that. [`more-switches.patch`](one-scheduler/more-switches.patch) has the switches. The machine was busy.

| Seconds to running, two runs each | With | Without |
|---|--:|--:|
| Bulk around a lost guest's reads: [six clones that never booted](one-scheduler/lost.sh), 100 Mbit/s | 22.8, 24.0 | 38.8, 46.4 |
| The same at 1 Gbit/s, one run | 9.0 | 10.6 |
| Without the wider boot-class window too, 100 Mbit/s | | 44.0, 48.6 |
| Prefetches follow staging: `bench/peers.sh`, base missing | 3.7, 3.9 | 4.2, 4.4 |
| The same, a repeat move | 1.2, 1.4 | 1.6, 1.9 |

Following staging saves time and not bytes, which is the reverse of what I expected: the repeat move sent 19 to 20 MB either way.

### A quicker start

A trace of the real flock's first night showed two losses at 10 Gbit/s. For three round trips the window was full while the source's gate was empty, so the rate did not rise.
Later a delay on the busy machine ended the start, and the rate fell from 900 to 140 MB/s and took a second to double. The same patch has a remedy for each. Both pass the simulation.

| `bench/copy-cost.sh` at 10 Gbit/s on a quiet machine, three runs, s | 2.3 GB | 11.6 GB |
|---|--:|--:|
| **As it is** | 2.41, 2.42, 2.46 | 6.3, 6.3, 8.6 |
| The start grows with what is carried, whatever limits that | 2.46, 2.48, 2.52 | 5.8, 6.5, 12.5 |
| That, and a start that ends while the gate is empty keeps its peak | 2.43, 2.66, 2.72 | 6.3, 6.5, 6.5 |

Neither gained anything, so neither was adopted. Those runs took 130 to 180 processor seconds, and the two slow ones spent the excess at the destination. The processors are the limit there, and no function has a tenth of the profile.

The second night's trace has another limit. Half of its time was one lane coding a few runs at about 25 MB/s, after all others had ended. Cutting those runs [costs bytes](#the-walk).
Coding a lane's pieces side by side, each with the earlier ones as its prefix, would not. It was not built: it would save about a second of a copy's end, whatever the copy's size.

## What is worse than 0.5.0

| Ten seeds, in turn, seconds to running | 0.5.0 | Now |
|---|--:|--:|
| Fast | 2.8 (2.2 to 3.6) | 3.2 (2.5 to 3.7) |
| Twenty, at full size | 8.1 (7.5 to 10.1) | 8.9 (7.5 to 11.2) |
| Never | 6.0 (5.7 to 6.7) | 6.1 (5.7 to 6.7) |
| Repeat move | 1.3 | 1.3 |
| Base missing | 4.2 | 4.1 |
| Beside other traffic | 7.1 | 6.8 |

In the fast case a miss takes 1.5 round trips for 1.3, and the copy ends sooner, at 7.3 s for 8.4. The likely cause is that QUIC needs more wake-ups for a miss than TCP did, on cores that bulk keeps busier. Three things were tried.

- An eighth of the memory gave 2.9 s, and would starve a fast link.
- [Counting the window's slack at the rate carried](one-scheduler/narrower-window.patch) gave 3.7 s, and ended copies later.
- A QUIC window that starts at 8 MiB, not 2, gave 3.2 s for 3.8 while boot sets still took QUIC. It was kept.

Both cases have all nodes of both sites on eight cores. On separate machines the same build runs sooner than 0.5.0.

Most of the gap in twenty moves was [a forecast that stopped guests too soon](boot-set-wait.md#twenty-moves-stopped-their-guests-too-soon), found later. [A later entry](moves-0.8.0.md#the-figures-of-060) has the figures after that.

The gap is not closed. These are three new seeds on `331ce55`, in turn with 0.5.0, with the first case on 8 cores beside the others on 24. The VM's processors waited for its host for a tenth to a quarter of their time.

| Seconds to running | 0.5.0 | Now |
|---|--:|--:|
| Never | 8.0, 7.0, 8.0 | 9.7, 7.4, 8.3 |
| Fast | 2.5, 2.0, 2.3 | 2.3, 2.6, 2.2 |
| Twenty | 6.6, 5.8, 6.0 | 7.1, 6.3, 7.1 |

The first and last lose on every seed. Their median miss is 0.04 to 0.3 round trips longer in five pairs of six, which points at the misses again and not at the pacer's fill.

## Limits against the targets

| Target | Measured | What limits it |
|---|--:|---|
| 9 processor seconds a GB | 9.2 on a busy machine, 7.7 to 8.9 in other runs | Three copies are encrypted, checked and written. See [what a chunk costs](transport-cost.md) |
| 11.6 GB in 5 s | 5.5 to 6.4 | 107 processor seconds take 3.3 s of 32 cores, and the link 2.9 s. Neither is busy during the first second's round trips |
| The first night in 1.5 s | 2.0 to 2.2 | 35 processor seconds are 1.1 s, after about ten round trips |
| A repeat move sends no more at 10 Gbit/s | 3% more | Probably the runs that are cut to use more cores |
| Fill of 92% on separate machines | 88 to 91% from the request, 90 to 94% of the bulk | The tunnels' headers, and the start |
| Running at 1% loss, 1.3 times a clean link's | 1.33 | A lost miss costs another round trip |
| A miss in 1.2 round trips, p99 2.5 | 1.5 and 3.6 on separate machines | Calls within both sites, on storage nodes of one core that bulk keeps busy |

The last column is reasoning from the counts, and was not tested row by row.

## The walk

With the base held, the link stood at a fifth of its rate for seconds. A task that met a clone's own data brought its first 128 MB, among thousands of scattered chunks, before it handed back the rest.

| 6 VMs of 10 GB on 34 machines, single runs | Complete, s |
|---|--:|
| As it was | 16.6, 17.9 |
| **The task is handed back before anything is fetched** | **13.9** |
| That, and each clone's walk starts at a place of its own | 15.2, 14.6, and up to 1% more bytes |

The link alone would take 9.5 s. The rest is the scattered chunks' look-ups and stores.

A repeat move's few long runs each keep one core busy while the link idles. Cutting them from 256 chunks took the real flock's second night from 2.3 s to 1.5, for 41 MB instead of 38. So they are cut from 1,024 chunks, and only while the source is the limit.

## Wrong guesses, and bugs

- **The first run of a batch is slow.** Whichever variant came first lost about 0.3 s, probably to the copy of the binary. That covers the narrower window's row, and the first "with" of two others.
- **A hang.** A chunk that the source left off went back to one run's queue, though other runs had dropped it from theirs. If that run was withdrawn they waited for ever. A reader found it, and no test had.
  The schedule now has a test of 2,000 random histories.
- **A wait of zero.** A deadline 10^-14 s away became a timeout of no length, and on the simulation's clock the loop never ended.
- **Chunks stored after a cancel.** Trips outlive their runs, so that a hand-over sends nothing twice. A test once found 88 kB left after a cancel, a cut link and three collections, and 16 more runs did not. A test that holds a piece on the cut wire then left 90 kB.
  A trip whose run and hold have both ended now stores nothing.
- **Chunks counted as sent twice.** A claim that was given up was released at leisure, and the next taker counted it as a stalled one's.
