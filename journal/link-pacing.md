# Pacing

## The problem

Bulk must fill 90% of a link of unknown speed, anywhere from 5 Mbit/s to 10 Gbit/s, while a demand read
beside it takes 1.2 round trips and other people's traffic gets through. Dozens of TCP connections left
to themselves do the first only: they fill whatever queue there is.

## One pacer, not one on each node

Each link node could follow the delay by itself, as LEDBAT does. But the cap and the priority of boot
sets are for the whole site, and 32 nodes that each keep one chunk in flight already overfill a slow
link. One node lending credit has none of these troubles, and its load hardly grows with the link,
since a piece lasts about 4 ms at any speed. Its successor starts from nothing and doubles every
round, so it needs no hand-over. The other side was not built.

It reads the queue from probes stamped by the source's clock. That is one-way delay, so a move in the
other direction does not slow this one.

## A window at the destination (release 0.1.0)

The first controller (`link-pacing/window_median.rs`) held the median of each round's probes at a tenth
of the round trip. It passed its simulation, and then filled two thirds of a real 20 Mbit/s link. I
blamed the busy machine. A log of its rounds showed otherwise: chunks are sent whole, so pieces were
often several times their grant and came in clumps. The median was on target while the link stood idle
between them.

A link is full when its queue never drains, so the second (`link-pacing/window_least.rs`) followed the least
delay of each round, as CoDel does, and a link node reported a piece that would exceed its grant.

| At 80 ms | Median of a round | Least of a round |
|---|--:|--:|
| Simulated, 100 Mbit/s: fill, and median queue | 92%, 8 ms | 96%, 8 ms |
| Simulated, 5 Mbit/s | 91%, 15 ms | 93%, 16 ms |
| Two sites in one process, 20 Mbit/s, busy machine: fill | about 68% | 86% |

### Its limit

With pieces of very uneven size and stray 40 ms bursts, simulated at 100 Mbit/s:

| Rule | Fill | Median queue |
|---|--:|--:|
| **Least of a round** | 92.4% | 16 ms |
| Least of two rounds to shrink, of one to speed up, lower target | 94.6% | 22 ms |
| Least of two rounds, lower target | 95.8% | 24 ms |
| Least of two rounds | 96.2% | 30 ms |

These are points on one curve. The destination decides when to ask, and the reply reaches the link a
varying time later at a varying size, so a full link has a queue of two or three pieces. After capacity fell tenfold it also
kept too much in flight, and traffic that offered 50% got 24% to 31%.

### What else went wrong with it

- The window was capped at three round trips of the measured rate. When pieces took longer than that
  for other reasons, such as a busy source, each round lowered the rate and so the cap. It is now a
  second's worth.
- Doubling overshot fourfold, since a queue shows a round late: 320 ms of queue at 20 Mbit/s. The start
  now ends on two high probes, and halves the window.
- That let one hiccup end the start at 128 KiB on a 1 Gbit/s link, which cost 0.8 s. A delay now counts
  only if the window was in use, and the start resumes if the rate later doubles.
- Probes also wait for CPUs. The target grows by how late the pacer's own timers fire. That is not
  enough on a machine four times oversubscribed, where fill was between a quarter and three quarters.

## A rate at the source (chosen)

Only the source knows when a piece is ready and how large it is. So the queue moved there: coded pieces wait
at one gate for the site, and leave at a rate that the destination's probes set. Credit still bounds what is
asked for, but may now be generous, since the excess waits where a guest's reply can pass it. The price is
one more call inside the source for each piece.

| At 80 ms and 100 Mbit/s | Window | Gate |
|---|--:|--:|
| Simulated: fill, and median queue | 96%, 8 ms | 99.9%, 5 ms |
| Base held, six busy cores: fill from the request to the end | 83% | 92% to 95% |
| Its misses beside bulk: median and p99 in round trips | 1.37, 3.2 | 1.25, 1.5 to 2.1 |
| Beside traffic that offers 50%: ours + its | 40% + 50% | 48% + 50% |
| The same just after a tenfold fall: its | 24% to 31% | 50% |

The real rows also include the changes in [Time to running](time-to-running.md), and the last two compare
runs of different sizes. The simulation fills 99% from 5 Mbit/s to 10 Gbit/s.

### Wrong turns

- **I took what the gate let go for what the link carried.** It is, until socket buffers fill. The start then
  ran away, and while the hidden backlog drained the gate passed little, so the rate fell to a third and boot
  sets stopped for a second. The link is now judged by what arrives.
- **Strict priority at the gate.** Bulk that had claimed the chunks around a fault waited behind whole boot sets,
  which is the likely cause of a p99 miss of 9 round trips. Priority is now a head start of 40 ms a line.
- **A target of 2.7 ms against the least of three probes.** Timers and others' bursts alone kept that high, and the
  rate settled at 91% to 94% of what was free. Small changes now follow the least of seven.
- **A quick return to the last good rate.** In simulation it oscillated beside other traffic, with a p99 queue
  of 83 ms. So did lowering the rate to what was carried while a queue drained.
- **Trusting the old rate after a short pause.** A link that had shrunk tenfold got over a second of queue.
- **Credit that was held but not used.** On separate machines at 10 Gbit/s, 30 clones' boot sets crept along at
  40 to 60 MB/s with the gate idle and the window full. Most of each piece is chunks that a sibling has claimed,
  yet it kept its whole grant. Credit now shrinks after the claim. On six cores, with boot sets also dropping to level
  3, that took the first two seconds from 33 to 48 MB.

### What is left

- The median miss is 98 ms where the target is 96, with the cluster on eight cores of its own. About 7 ms is the link's queue and the
  chunk's own time. Lowering the queue's target from 5 to 3 ms hardly moved it. The rest is about ten hops between processes, and was not broken down.
- Over five minutes the median is the same, and the fifth minute is no worse than the whole, so the queue does not creep. Earlier runs that missed the
  p99 too had shared their cores.
- On a machine short of CPU, probes wait too. That ends the start early and holds the rate near what the CPUs
  happened to deliver.
- A chunk is never divided, so at 5 Mbit/s the queue cannot be under about 13 ms. Slices were not built.
- Against traffic that keeps a queue standing, the floor gives a move about 7% of the link in simulation, and
  less as time passes.
