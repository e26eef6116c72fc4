# Pacing

## The problem

Bulk must fill 90% of a link of unknown speed, anywhere from 5 Mbit/s to 10 Gbit/s, while a demand read
beside it takes 1.2 round trips and other people's traffic gets through. Dozens of TCP connections left
to themselves do the first only: they fill whatever queue there is.

## One pacer, not one on each node

Each link node could follow the delay by itself, as LEDBAT does. But the cap and the priority of boot
sets are for the whole site, and 32 nodes that each keep one chunk in flight already overfill a slow
link. One node lending credit has none of these troubles, and its load does not grow with the link,
since the window is always cut into 32 pieces. Its successor starts from nothing and doubles every
round, so it needs no hand-over. The other side was not built.

It reads the queue from probes stamped by the source's clock. That is one-way delay, so a move in the
other direction does not slow this one.

## Which delay to follow

The first controller (`link-pacing/window_median.rs`) held the median of each round's probes at a tenth
of the round trip. It passed its simulation, and then filled two thirds of a real 20 Mbit/s link. I
blamed the busy machine. A log of its rounds showed otherwise: chunks are sent whole, so pieces were
often several times their grant and came in clumps. The median was on target while the link stood idle
between them.

A link is full when its queue never drains, so the controller now follows the least delay of each
round, as CoDel does, and a link node reports a piece that will exceed its grant.

| At 80 ms | Median of a round | Least of a round |
|---|--:|--:|
| Simulated, 100 Mbit/s: fill, and median queue | 92%, 8 ms | 96%, 8 ms |
| Simulated, 5 Mbit/s | 91%, 15 ms | 93%, 16 ms |
| Two sites in one process, 20 Mbit/s, busy machine: fill | about 68% | 86% |

## The limit

With pieces of very uneven size and stray 40 ms bursts, simulated at 100 Mbit/s:

| Rule | Fill | Median queue |
|---|--:|--:|
| **Least of a round** | 92.4% | 16 ms |
| Least of two rounds to shrink, of one to speed up, lower target | 94.6% | 22 ms |
| Least of two rounds, lower target | 95.8% | 24 ms |
| Least of two rounds | 96.2% | 30 ms |

These are points on one curve. The destination decides when to ask, and the reply reaches the link a
varying time later at a varying size, so a full link has a queue of two or three pieces. To get off the
curve the source would have to space out its replies, in slices smaller than a chunk. That is the next
thing to try. Until then fill is near 90% and the median demand read misses its target, most of
all at 5 Mbit/s, where one chunk is itself a third of a round trip.
Fill is also missed at 1 Gbit/s on one shared machine: probes showed the target queue while the link was
three quarters full, which points to waits for a CPU. Coding at a lower priority has not been tried.

## Other things that went wrong

- The window was capped at three round trips of the measured rate. When pieces took longer than that
  for other reasons, such as a busy source, each round lowered the rate and so the cap. It is now a
  second's worth.
- Doubling overshot fourfold, since a queue shows a round late: 320 ms of queue at 20 Mbit/s. The start
  now ends on two high probes, and halves the window.
- That let one hiccup end the start at 128 KiB on a 1 Gbit/s link, which cost 0.8 s. A delay now counts
  only if the window was in use, and the start resumes if the rate later doubles.
- Probes also wait for CPUs. The target grows by how late the pacer's own timers fire. That is not
  enough on a machine four times oversubscribed, where fill was between a quarter and three quarters.
