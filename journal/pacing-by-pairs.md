# Each pair of link nodes paces itself

## The problem

[One node paced the whole site](link-pacing.md), by probes over its own pair, and one node at the source kept the gate. That had three faults.

- On a link that queues each sender apart, [it saw no queue](hidden-queues.md), and TCP paced bulk by loss. A second controller, with eight constants of its own, bounded each pair to make up for it.
- Every piece made three calls or more to those two nodes, and all bulk stood still while either was paused.
- Kept apart from bulk so that its probes stayed clean, the pacing node led to [the nodes kept for guests, and to lending them back](hedged-misses.md#what-this-replaced).

The first entry gave three reasons against a controller on each node: the cap is for the site, so is the priority of boot sets, and many small windows overfill a slow link. It did not build that side.

## The design

The controller is the same, and each node runs it against a gate at its own partner. It still estimates the **whole** link's rate, and sends at its **part** of that. The first link node only hands out
parts, every 30 ms: equal among nodes with work, and sixteen times as much for one with more of a boot set than its part carries. No piece waits for it. If it is silent, each node takes an even part.

Parts answer the first two objections. The cap is divided in the same parts. When a node runs out of work or gets a boot set, the others' rates change at once and the sum stays the same. Probing for that would take a second or two.
The third objection did not hold, since the gate spaces pieces by rate however many are asked for.

## What the simulation found

`crates/link/src/pace/tests.rs` drives the shipped credits, controller, parts and gate on virtual time, with up to 32 pairs, one queue or one for each, loss, a slow pair and other traffic. The first version filled
every link with one queue, and had these faults. Each fix was tried alone, in this order, with four pairs at 80 ms.

| Fault | Fix | Before | After |
|---|---|--:|--:|
| At 5 Mbit/s, pairs that began behind the start's queue took it for part of the way, and kept it up for good | Probes of the idle link count towards the least delay | Median queue 115 ms | 18 ms |
| Several gates' pieces collide, on top of the target | The target's allowance for a chunk shrinks with the root of the part | 18 ms | 15 ms, and 12 for one pair |
| Nodes that began together got parts of 1, ½, ⅓ and ¼, so twice the first window | A first part is one over the number of nodes | Worst queue 1.39 s | 0.76 s, and 0.66 for one pair |
| Pulling a slow pair up towards the site's mean filled its own queue | It closes at most its own rate's worth of the gap | p99 108 ms | 44 ms |

| As it stands, at 1 Gbit/s unless said | Fill | Queue, median and p99, ms |
|---|--:|--:|
| 32 pairs, 10 Gbit/s, one queue | 99.9% | 5, 9 |
| The same with a queue for each | 99.9% | 8, 27 |
| 1% of loss | 99% | 5, 9 |
| The second after three of four pairs run out of work | 92% | 4, 7 |

A boot set at one node of four has 87% of the link 0.3 s later. The simulation leaves out TCP itself, the queue of chunks and the lanes.

## On separate machines

Each site had four link nodes of 4 cores, twelve storage nodes of 2 and a host of 8, at 80 ms with packets of 9,000 bytes. The link queues each sender apart, and traffic goes through tunnels on the machines' own cores.
Each run moved a fresh flock of `synth --data 2GB --boot-reads 1700`, 12 VMs with their bases missing, and is a single run. Release 0.5.0 had the three sysctls that its manual asked for, and the others none, but at 10 Gbit/s.
Fill counts from the request to the end, so 1.5 to 3.6 s of launch are in it. A miss is a read of 80 ms or more.

| Link | Build | Running, s | Complete, s | MB | Fill | Miss: median, p99, worst, ms | Again | Processor s |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| 1 Gbit/s | 0.5.0 | 15.6 | 34.8 | 3,480 | 80% | 131, 1,187, 2,650 | 3 | 418 |
| | One pacer, BBR and QUIC \* | 14.7 | 34.7 | 3,661 | 85% | 114, 507, 776 | 8,852 | 360 |
| | The same \* | 10.7 | 35.3 | 3,686 | 84% | 111, 526, 873 | 15,354 | 339 |
| | **By pairs** | 12.5 | 31.7 | 3,458 | 87% | 111, 302, 761 | 0 | 553 |
| | | 14.1 | 32.3 | 3,467 | 86% | 116, 621, 2,457 | 0 | 590 |
| | | 13.5 | 31.5 | 3,481 | 89% | 117, 476, 773 | 0 | 570 |
| 1% loss | 0.5.0 | 30.0 | 117.4 | 3,481 | 24% | 132, 2,645, 2,877 | 35 | 497 |
| | **By pairs** | 15.5 | 32.7 | 3,507 | 86% | 123, 499, 623 | 0 | 515 |
| 1% loss, 1,500 bytes | **By pairs** | 15.6 | 30.8 | 2,978 | 77% | 116, 865, 1,118 | 0 | 424 |
| 0.1% loss, 1,500 bytes | **By pairs** | 15.1 | 33.8 | 3,503 | 83% | 114, 1,714, 1,920 | 0 | 516 |
| West's first link node paused for 4 s, and one of east's for 25 s | **By pairs** | 14.9 | 30.0 | 2,992 | 80% | 109, 2,159, 2,173 | 2,934 | 223 † |
| The same, and a storage node for 5 s | **By pairs** | 19.3 | 39.5 | 3,476 | 70% | 113, 855, 1,963 | 2,507 | 507 |
| 10 Gbit/s | 0.5.0 | 11.9 | 19.1 | 2,919 | 12% | 115, 861, 1,180 | 0 | 294 |
| | **By pairs** | 11.8 | 14.2 | 3,023 | 17% | 136, 578, 1,112 | 0 | 219 |
| | | 11.8 | 16.4 | 3,604 | 18% | 150, 568, 766 | 0 | 252 |

\* Commit `1902200`, which is the other side of this choice. It had [the decoder's bug](forwarding.md#what-went-wrong), and forwarded at this rate. So its bytes, repeats and processor time say nothing of its pacer,
and **these runs do not show that pacing by pairs is faster than one pacer.** Most of the gain under loss is [BBR's](transport.md). Pacing by pairs was chosen because it did no worse here, sees every queue, and needs no second controller.

† The burst after the pause made the link look fast, so chunks were forwarded. That now takes a high rate as well as a high peak.

## What it costs

On a clean link with one queue, one pacer is better for guests that miss. These are `bench/moves.sh` on three seeds, each build in turn on the same 8-core VMs. Cells are seconds to running.

| | 0.5.0 | One pacer, BBR and QUIC | By pairs | **With the advance** |
|---|--:|--:|--:|--:|
| Base missing | 5.3, 5.2, 5.4 | 5.2, 5.5, 5.6 | 5.1, 5.1, 5.6 | 5.0, 5.3, 5.2 |
| Never booted | 7.0, 6.7, 7.2 | 7.1, 6.9, 7.3 | 8.0, 7.1, 7.7 | 7.8, 7.4, 7.8 |
| Twenty moves, the last | 8.3, 7.8, 8.3 | 8.5, 9.4, 7.3 | 8.6, 10.0, 9.0 | 7.3, 8.2, 8.8 |
| Base at both sites, 1 Gbit/s | 1.7, 2.6, 2.4 | 2.2 to 3.9 \* | 2.3, 3.5, 2.9 | 2.3, 3.0, 2.9 |

I guessed that what follows a miss waited too long at a gate that has a third of the link's rate, and let boot pieces leave 40 ms before their turn. That is the advance. It mended the twenty moves, and did nothing for the flock that never booted.
There a miss's median is 1.4 round trips against 1.25. The likely cause is that one gate made up for every reply to a guest at once, where now only the gate that sent it does, so its queue drains at a third of the rate.
Sharing each node's demand bytes through the parts might mend that, and was not tried. The 1 Gbit/s row is as slow with one pacer, which points at QUIC, or at the emulator's relay of its datagrams. That was not followed up.

So this design costs a flock without a boot profile a tenth of its time on such a link, though nothing was meant to get worse.

## The limits that remain

- **Fill is 86 to 89% clean, against a target of 92%.** The launch and the climb from 24 Mbit/s are about 3 s of 32. In between, pieces wait 42 ms at the gate, so the link is the limit.
- **A miss's median is 1.4 round trips, and its p99 4 to 8,** against 1.2 and 2.5. The trip over the link alone takes 108 ms here, with the source's read. The slow ones are probably chunks that a boot or bulk piece has already put into a socket,
  behind TCP's slow start or its repair of a loss. No probe sees that wait, and a guest has such a chunk sent again only after 2.5 s. A shorter patience would bound it, and [repeat more chunks](large-misses.md#quiet-link-nodes).
- **The longest read beside a paused node is 2 s,** down from 5.5, against a target of 1. Runs with no fault had reads as long, so that is probably the same wait.
- **At 1 Gbit/s a move takes a third more processor time than on 0.5.0,** for about the same bytes. The likely cause is that the link now stays full, so the source keeps level 9 where 0.5.0 saw room and fell. It was not profiled.
- **At 10 Gbit/s these machines are the limit.** A store took 276 ms, so the room for unstored chunks was full.
- A node uses one partner at a time. Where the source has more link nodes than the destination, the rest only stand by.

## On separate machines, before [the schedule](one-scheduler.md)

Each site had four link nodes of 4 cores, twelve storage nodes of 2 and a host of 8, sharing 1 Gbit/s over real TCP with no sysctls. Their traffic went through tunnels on their own cores, in packets of 9,000 bytes
unless said. A flock is `flockshift synth --data 2GB --boot-reads 1700`, 12 VMs with their bases missing, which sends 3 to 3.5 GB. Every run is listed.

| Link | Running, s | Complete, s | Fill | Miss: median and p99, ms | Longest read, s |
|---|--:|--:|--:|--:|--:|
| Clean | 12.5, 13.5, 14.1 | 32, 32, 32 | 87, 89, 86% | 111 to 117, 302 to 621 | 0.8, 0.8, 2.5 |
| 0.1% loss each way, packets of 1,500 bytes | 15.1 | 34 | 83% | 114, 1,714 | 1.9 |
| 1% loss | 15.5 | 33 | 86% | 123, 499 | 0.6 |
| 1% loss, packets of 1,500 bytes | 15.6 | 31 | 77% | 116, 865 | 1.1 |
| Clean, with a link node of each site and a storage node paused | 19.3 | 40 | 70% | 113, 855 | 2.0 |

The last release ran after 15.6 s and was complete after 35 on the clean link, and after 30 and 117 s at 1% loss.
