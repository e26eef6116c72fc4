# Admitting moves

## The problem

[Two runs on 89 machines](where-the-time-goes.md) failed in opposite ways with the same 32 places for moves.

| Run | What was scarce | What 32 places did |
|---|---|---|
| 250 flocks with whole boots | The destination's storage processors | A move left its place at its launch. So 168 streamed at once beside 190 booting flocks, pings took over 200 ms, and the site collapsed |
| 1,000 flocks with few bytes | Nothing: no machine was over two thirds busy | Each was held for 3 s, which made 11 flocks a second and 111 s |

So no fixed number serves both, and the costly part of a move, its boots and its stream, was not counted at all.

## Options

| Option | Outcome |
|---|---|
| Weigh a move by its bytes | Not built. What a repeat move lacks is known only after its walk, and the boots, which read shared bases, have no bytes on the link |
| Keep the place until the guests have booted | Not built. A real boot takes 10 to 30 s on an idle site, so 1,000 flocks through 128 places would take minutes where nothing is short |
| Keep it until the flock is complete | Not built. The last VM would then wait for nearly all of the site's bulk, and launches are promised not to |
| Follow how long moves take | Not built. That is mostly the guests' shutdown and the flock's size |
| Cut the places for as long as the lag is over a target, as TCP Vegas does | Not built. By the end, the destination is as busy with its own guests as the source was, and such a rule would leave next to no places |
| Put copies back off until the moves have ended | Not built, [as before](copies-back.md). The first flocks would have no fresh copy for the whole evacuation |
| **Places as a function of the destination's lag** | Chosen |

The lag is the median ping of seven storage nodes, or of seven hosts, less the quickest ping ever seen. It rises whatever has used the processors up, and a paused rack does not move it.
[The manual](../docs/jobs.md#queues) has the function. It keeps no state, so link nodes agree without a record, and one that restarts loses nothing.

- **Streams** wait at the destination's link node, and cost no commit. One that is stalled, or 30 s old, gives its place up. Otherwise four huge flocks would block all small ones, which the link's own order lets pass.
- **Moves** wait at the source, so their guests run on. The number rides on the answers to their letters. The source's own lag only stops the rise past 32, since every move relieves the source.
- **A short link** shows in no ping within the site. So each boot set that launched guests have awaited for 4 s cuts the places too.
- **Copies back** give way last, and only by half: 8 cuts at a time at each link node in place of 16, from a lag of 160 ms. High priorities never do.

## A wrong first function

At first the places were simply 1.28 s over the lag, which gave 64 at 20 ms. One run of each, in turn, on a machine that others' builds kept at a load of 30 to 135:
`bench estate --flocks 200 --writes 200 --base 1MiB --boot-requests 8 --link 10gbit --every 2m --urgent-every 30s --seed 11 protect evacuate`.

| | a008778a | The first function, with [fewer commits](commits-of-a-move.md#a-second-design) |
|---|--:|--:|
| The last flock ran, s | 61.4 | 64.6 |
| From the queue until served, mean of the first 90%, s | 4.5 | 9.7 |
| Worst reported downtime, s | 8.3 | 10.4 |
| Pings, of all calls | | 2.7% |

The machine was 95% busy, and about 46 moves ran at once, going by their times. So the lag was only about 30 ms: a scheduler serves a thread that has slept before one that is busy.
More moves on full processors only make each slower. The function now stays at 32 from 10 to 40 ms, and pings are about half as many. The load differed too much between the runs to say more.

## On virtual time

`admission/simulation.rs` drives the rule against a destination whose moves, boots and streams share its processors, and which wastes four fifths of them past a lag of 200 ms. Its numbers are guesses shaped after the two runs, so it shows that the rule is stable, and not what it gains.

| Until the last flock runs, s | 32 places | The rule | With offers lost and nodes restarted, 50 seeds |
|---|--:|--:|--:|
| 250 heavy flocks | 1,120, in a storm | 134, with none | 169 to 532 |
| 1,000 light ones | 85 | 26 | 25 to 36 |
| The same, with 35 ms of lag from other work | 85 | 86 | |
| With 190 ms | 85 | **332** | |

The last row is the rule's price: it cannot tell a lag that its moves cause from one that they do not, so it keeps 8 places.
That row first read 1,200 against 530, and the test's bound had been cut from 5 to 1 to match. The committed model never gave those figures, and the test failed at every run. Its bound is now 4.2.

The processes' own case is an evacuation that loses either site half way, in `cases/lib/half_evacuated.py`.

## Boots that queue

[At a quarter of the size](where-the-time-goes.md#the-evacuation-and-the-failover) the hosts' processors were the limit, at 200 VMs a core. An evacuation stopped guests twice as fast as they could boot, so flocks were down for 84 s longer than in a restart.
In a failover all boots shared the hosts evenly, and the urgent tenth ran after 186 s, one second before the last.

Both need to know which guests are booting, also when another's hypervisor runs them. A host tells that from reads alone: a launch boots until it has not read for 2 s, within 5,000 reads and 2 minutes.

| Option | Outcome |
|---|---|
| Count the reads that are in flight | Not built. A read from the cache ends within one poll, so the queue is in the sockets and the scheduler, where this does not see it |
| Hosts serve urgent disks' reads first | Not built, for the same reason: each other read would have to be put to sleep. It would leave no core idle, but changes every guest's reads, and needs priorities in assignments |
| Keep a move's place until its flock is quiet | Still not built. It slows a site on which nothing queues |
| Count boots for each host | Wrong for that cluster, which had five hosts on each machine of four cores. The kernel's boot id might be the same on cloned machines, so hosts are grouped by their address |
| Count disks that have yet to be read, for moves too | Not built. 20,000 idle disks on one machine would take over a minute to move |
| **Places shrink with the boots for each core of the fullest machine** | Chosen for moves. A boot took 0.42 processor seconds there, so the range of 8 to 24 is 3 to 10 s of work |
| In a failover, begin the next priority once few boots are left | Not built. A boot that is half done then takes as long as half of the others' |
| **Begin it once none is left, or after 20 s** | Chosen, for a failover of over two VMs a core. A smaller one does not wait |

The first build of the head start never waited. It counted a flock's VMs by its disks, and a copy has none. The unit tests passed, and so did the case, whose printed times gave it away. The case now requires the head start.

### On one machine

`bench estate --flocks 100 --vms 2 --writes 20 --base 4MiB --working-set 1MiB --link 10gbit --every 30s --urgent-every 30s --nodes 3 --hosts 2 protect evacuate copied failover`, with developers' builds.
Each had four cores for its storage and link nodes, and one for all hosts and guests. Others' builds shared those, at a load of 200 to 500. This is one run of each, side by side.
A second pair was stopped when neither build had got through `protect` in five minutes, and so was an earlier, larger pair on three cores each.

| Seconds | b4e91bae | With both rules |
|---|--:|--:|
| Failover: the urgent tenth ran | 67.3 | **13.5** |
| The last was served | 11.8 | 20.2 |
| The last ran | 93.7 | 88.6 |
| Evacuation: the last was served | 16.8 | 42.7 |
| The slowest boot | 61.4 | **50.7** |
| The urgent tenth ran | 38.9 | 36.6 |
| The last ran | 73.0 | 79.7 |

Each rule acts in only one of the two steps, so those are their own gains. **The evacuation gained little.** Even at the fewest places about two flocks left each second, and the one core booted 1.3.
So the rule bounds the queue only where the hosts boot more than single moves bring. Besides, the first 32 moves begin before any offer, and a link node that has heard none for 4 s goes back to 32.
A window that shuts for seconds at a time would serve such small sites. It was not built.

### On virtual time

`admission/boots_simulation.rs` has the quarter's 250 flocks and 48 cores, with moves of 3 s and one link node. These are ranges over 20 seeds, in seconds.

| | The last runs: lag alone | With boots | Worst downtime: lag alone | With boots |
|---|--:|--:|--:|--:|
| No fault | 90 to 93 | 99 to 111 | 71 to 74 | 16 to 20 |
| One machine at half speed | 176 to 181 | 181 to 187 | 158 to 163 | 30 to 38 |
| One dies half way | 95 to 98 | 107 to 115 | 76 to 79 | 16 to 20 |
| Offers are lost, and the source restarts | 90 to 92 | 101 to 110 | 71 to 74 | 16 to 24 |

So a quarter of the downtime costs the last flock 10 to 20%. The worst downtime comes close to the target of 10 s over a restart, and the model does not show that it is met.

`plan/head_start.rs` and `plan/order.rs` test the head start with a dead host, an endless boot, a flock that is never up, and the runner's death before any step. The processes' case is `boots-that-never-end-hold-up-no-plan`.
A runner that takes over begins the 20 s anew. There the other flocks ran after 38 s, where they would have after 8.

## 32 places, or up to 128

On a calm machine, [500 moves](beside-the-release.md) ended after 23.4 s with a worst downtime of 0.7 s on a build with 32 places, and after 20.7 s with 2.0 s on one with this rule and fewer commits.
To tell the two changes apart, 250 flocks of 40 idle disks moved to and fro on one release build of b4e91bae, with `job limits --moves` set before each round. Every disk was read back.

| The limit, in order | Load | The last is served, s | Median downtime, s | The worst, s |
|---|--:|--:|--:|--:|
| 128, the first moves | 349 | 72.1 | 2.4 | 6.3 |
| 32 | 260 | 35.7 | 2.0 | 3.2 |
| 32 | 231 | 21.0 | 1.0 | 2.4 |
| 128 | 211 | 15.8 | 1.1 | 2.4 |

**That shows nothing about the rule.** The times follow the load, and at such a load the window probably never widened. The run was cut off in its fifth round.

The rule stays. If all of the calm runs' difference is its own, it has the last VM running 12% sooner, which is the main job's number, for 1.3 s more downtime, of the 10 s that an evacuation may add.
The aim of 1.5 s for many moves at once is then missed. Halving the lag at which the window widens should land between the two, but no calm machine was there to show it.

## What it does not see

Boots that are short of something other than a few processor seconds for their reads. A real site has under 8 VMs a core, so it never reaches the rule for moves, though real guests use more of a core than their disks do.
Hosts that share a machine under different addresses count its cores twice, which only weakens both rules.

A disk that is slow, or a catalog that is, while processors are free. Streams that have begun are not stopped when the lag rises.
