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

## What it does not see

A disk that is slow, or a catalog that is, while processors are free. Streams that have begun are not stopped when the lag rises.
