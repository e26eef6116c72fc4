# The pause on busy hosts, and holding it to its bound

## The problem

On [673 machines](scale-0.6.0.md), nine flocks of ten paused for over 1 s, up to 1.93, and nobody knew which step took the time. `--max-pause` was only a forecast:
guests whose destination fell silent waited 5 s more.

`CROWDED=1 BULK_MB=3000 bench/live-crowd.sh FLOCKSHIFT 10 4` has that shape on one machine: ten flocks of four idle guests, eight guests and a storage node on each host's one core, and bulk on a link of 1 Gbit/s.
Every run below had raised priority, beside other work at a load of 30 to 190. We logged each step of the pause and of each batch.

## What took the time

We expected the link's queue and the catalog's round trips. Neither mattered. The first version of the benchmark also put the catalog and the link nodes on the hosts' cores. There **eight of ten moves failed "even at half speed", with idle guests,** and the other two paused 2.6 and 2.8 s.

- **QEMU spun after every round.** [Held back](live-hold.md), it collects written pages again and again until its socket is full. An idle guest's pass is a few bytes, so that took hundreds of passes. Each sent an event, and for each the agent asked for the status.
  So the idler the guest, the more processor time it took from the other flocks' pauses.
- **QEMU 7 spun for 100 ms in every pause.** The fix for QEMU 10's hang had the agent read on before it raised the limit. QEMU then worked its threshold out from the old limit, and not again for 100 ms.

A Unix socket's buffer is the sender's. So the agent now makes a pair, passes one end with `getfd`, and keeps a copy of it: 2 MiB during a round, and the least between rounds. Passes are counted from events, and a command no longer costs a status query.
A low `max-bandwidth` between rounds would also stop the spinning, but QEMU sleeps out the rest of 100 ms before it sees a new one. We did not build that.

| Ten flocks at once | Pauses, ms | Median | Until all run, s |
|---|--:|--:|--:|
| Catalog and link nodes on the hosts' cores, before | 2,614 and 2,789. Eight failed | | 38 |
| The same, with the narrow socket and events | 502 to 1,460 | 963 | 29 |
| As the benchmark is now, before (three moves) | 359 to 1,220 | 534 | 17 to 21 |
| With the narrow socket, events and the limit raised first (three) | 236 to 653 | 301 | 14 to 25 |
| And the first round at nice 10, [one thread a core](live-pause/background-threads.patch) (one) | 199 to 537 | 232 | 32 |
| **And the first round at the usual priority, one thread a core** (three) | 241 to 812 | 390 | 18 to 19 |

At nice 10 one host took 17 s to code what it had read in 3.5. A host whose guests keep its cores busy would always starve so, and we dropped it.
The bound on threads gained nothing here. It stays for the six Debian guests, which took 2.5 to 2.8 s and 128 to 132 MB with it, and 2.7 to 2.9 s and 133 to 137 MB without, in four moves each at 10 Gbit/s.

| Six Debian guests: ms from the decision to pause, median | With the 100 ms (four moves) | Without (three) |
|---|--:|--:|
| All stopped | 50 | 11 |
| Disks detached | 60 | 18 |
| Last pages read | 137 | 44 |
| Loaded, and the receipt back | 240 | 142 |
| Handed over in the source's catalog | 247 | 148 |
| The letter has come | 292 | 191 |
| Taken in the destination's catalog | 302 | 197 |
| All run | 323 | 209 |

The first column had a load near 90 and the second near 30, which explains most of the first row. Of the 209 ms, 120 are the link's. The catalog's writes take 25 together, so we merged none.
In two flocks of ten, a guest still lost the 100 ms. Probably it had written so little that QEMU measured too low a rate even for the raised limit.

## Enforcing the bound

Going back costs what going on does, less half a round trip: both are a launch. So giving up helps only while the guests wait for the other site, and never while the source fences their disks.
The move now fails if the last pages are not loaded 0.1 s before the bound. With the destination's agent frozen as the pause began, a guest was silent for 0.93 to 0.94 s, against 3.5 to 4.1 s before, three times each.

- **No second try.** QEMU cannot take a finished stream up again, so it would be a whole new move with a second pause. The operator decides that.
- **`--when complete`** sends the disks' last changes after the last pages, and each was forecast against the whole bound. Enforcing 1 s there, one move paused 0.88 s and the next failed. Each now gets half, and the default is 2 s, so the rounds end as they did. Four such moves then paused 0.71 to 1.17 s.
- **A drain keeps its 5 s of slack.** It has no option to raise the bound with, and a failure would mean a second pause.
- **After the hand-over** only the destination's answer can end the pause. That is the price of one guest.
