# The commits of a move

## The problem

A move of 40 disks took 260 commits at 0.7.0, and the aim is 30. The protocol needs about 14: eight at the source, from the request to the last letter, and six at the destination.
Every reservation read all others, so the destination's commits conflicted.

## What changed

- The destination lets collection past its hold, records that it has room, and stores its last figures in commits that it made anyway.
- Reservations are in 256 shards. Whoever adds them all up shares half of the free room among the shards, and a reservation within its shard's share reads no other shard.
- A quota check for a 128th of the quota, with under half of it used, writes one of 64 slots in place of the total. Its effect on conflicts was not measured.
- A node stores its transfers' figures at most five times a second in all, and only if they changed. A source that has only to wait is answered when they do.

## Figures

Flocks made as for the estate benchmark all move at once, and every disk is checked. Counts are the leaders' metrics for each flock, at both sites together, from single runs on an overloaded machine.
The changes were not measured apart, and the second row also has the hosts' reconciler.

| | Commits before | After | Conflicts before | After | Reads before | After |
|---|--:|--:|--:|--:|--:|--:|
| 100 flocks of one disk | 38.1 | 26.9 | 5.9 | 0 | 236 | 213 |
| 40 flocks of 40 disks on 8 hosts | 164 | 72 | 4.4 | 1.0 | 1,130 | 699 |

In the first row the whole gain is the destination's, from 21.9 to 10.6. **The aim is missed for 40 disks.**

## Not built

| Option | Why not |
|---|---|
| Reserve first, then check against a mirror | It takes a second commit to confirm, and a doomed reservation can get a sound one refused |
| Figures only in the runner's memory | Every reader would wait for a link node that is paused, and figures would go back when one dies |
| Figures only at each 2% | A transfer of ten hours would show nothing for twelve minutes |
| No first cut of an idle flock | The cut also stores the boot profiles |

## Again at 0.10.0

A move with its boots took 144 commits, of which most were for single disks, and the aim was 40. Only one host's transactions share a commit, so the count grows with the hosts.
Counted by their closures, a move of 40 written disks made 40 transactions each for its first cut, its last folds and its attachments, and about 29 for all else.

### A fold's hold

| Option | Outcome |
|---|---|
| One standing hold for each host | Not built. It must give way to collection and be renewed, and a dead host leaves one behind |
| **No record, if the fold commits in the generation in which it began** | Chosen. Such a fold is as safe as one whose hold opened and closed between two cycles. One that a cycle passes begins again with a record |
| The same for folds that are drafted ahead | Not built. They last up to 30 s, so each cycle would make every busy disk store its draft twice |

The collector's model needed no new state: a hold that is never recorded is one that is closed at once. It finds the loss if one more generation is allowed.

### Attachments

The transaction that assigns the VMs now attaches their disks, and each host only reads that. Two agents of one name must never share an attachment, so it names the agent's process and the launch, and is taken up once.
A disk with a journal or a holder, and any second try, goes the old way.

### Reservations

Shards had ended the conflicts only for disks that are small beside the room. A thin flock reserved its full size, passed its shard's share, and so read every reservation and rewrote the allowance.
One such transaction took 3.6 s, while its move held a place in the queue. The source now sends what the maps hold, and the move reserves twice that and 64 MiB, if that is less.

### Figures

Flocks of 40 disks on 40 hosts a site, each disk written just before. The counts are for each flock, over both sites, with no boots and with the sites' idle work. Single runs at a load of 50 to 200, with every disk read back.

| | bc1f6946 | With the holds and reservations | And the attachments |
|---|--:|--:|--:|
| Commits, one flock alone | 156 | 160 | 122 |
| Commits, 40 at once | 127 | 119 | 90 |
| Conflicts, 40 at once | 2.4 | Under 1 | Under 1 |

The holds gain nothing in the first row, since its first cut left the last folds nothing to store. They save one commit of two in each fold that has writes, which was not counted apart. No change in time could be seen at that load.

**The aim is missed.** The first cut and the last folds still cost a commit for each host, and a boot adds one for each journal and each later fold.
A flock's own commit for its last roots would remove one of those four. It needs hosts to hand their folds' results to the job, and was not built.
A node that merges many hosts' commits would remove them all, but the leader already logs them together, so that only moves its calls elsewhere. At 4,000 to 9,000 transactions a second, 1,000 moves on 1,000 hosts keep each leader busy for 10 to 30 s.

### Commits are not the bottleneck on 16 hosts

A flock's move made about 2,600 calls, and no function had 3% of the processor time outside the kernel's wake-ups.

| Calls for a flock of 40 disks, at bc1f6946 | |
|---|--:|
| Questions about chunks, mostly the destination's walk of each disk | 986 |
| Reads of the catalog, and the heartbeats and appends behind them | 730 |
| The walk's tasks, and its requests over the link | 300 |
| Deleting journals | 120 |
| Commits | 64 |

A site of under 20 nodes sends each question at once. [Letting them wait](commits-of-a-move/linger.patch) as on 30 nodes cut those calls from 1,054 and 1,078 to 686 and 687, in four runs of 48 flocks.
The processor time went only from 1,195 and 1,126 ms to 1,112 and 1,111, and the cost to a fast link was not measured, so it was left out. Walking a flock's small disks together is the next thing to try.

### The critical path of a repeat move

Counted from a trace and the code, for guests that stop at once. No time was measured for it.

| Until the guests start | Trips of 40 ms | Commits in turn |
|---|--:|--:|
| Record the job, lock, cut, and record the round and its offer | | 7 |
| The offer, its record, the reservation, and the answer | 2 | 3 |
| Lock, ask the guests, withdraw them, fold, and hand over | | 5 |
| The hand-over, its record, and the assignment with the attachments | 1 | 2 |

The attachments were an eighteenth. At 5 ms a commit that is 0.21 s, of which the link's 0.12 s cannot go, and about eight commits are needed by the protocol. So merging commits can gain about 45 ms.
[A repeat move ran](cost-of-0.10.0.md) after 1.0 to 1.2 s, which this path does not explain. The rest must be its cut, its folds and its boot's reads. The 0.2 s between the two releases lies within their ranges, and was not looked into.

## A second design

With a flock's 40 VMs on 40 hosts, a move with its boots has three rounds of 40 commits: its first cut, its last folds and its journals' openings. The aim was 40 in all.

| Round | Option | Outcome |
|---|---|---|
| Any | A link node merges the hosts' finished transactions | Not built. The count would fall, but each host would still read its record twice, and the leader would check the same rows |
| The first cut | **None, if the destination has held the flock** | Chosen. A preview need not be one instant, and a last fold of under 1 MiB takes one round of writes whatever came before. Only busier VMs are folded ahead. A first move keeps its cut, for the boot profiles |
| The last folds | The job folds the journals itself, as a fence does | Not built. It would read back from storage what the hosts have in memory, while the guests are down |
| | Hosts stop writing before their VMs are withdrawn, so that one commit withdraws, folds and hands over | Not built. A job that died in between would leave a VM assigned with disks that refuse writes |
| | **Hosts store their last roots, and the job commits them** | Chosen. It is the host's own commit with the host's own conditions, so it is as safe as a host that is paused before it. A test puts every pair of six events between the two halves |
| The journals' openings | List each first segment in the commit that attaches the disks | Not built. Recovery takes a listed segment that no node has for lost writes. So either the job makes 120 files before the guests start, or "never made" needs a proof of its own in the journal's model |

### Figures

`bench/move-cost.py FLOCKSHIFT`: 4 flocks of 40 disks on 40 hosts a site, over both sites and with their idle work. Each disk is written before the move, and read and written after it. One run each, at a load of 90 to 120.

| For each flock | A first move: a008778a | With the last roots | A repeat move: a008778a | With both |
|---|--:|--:|--:|--:|
| Commits | 201 | 136 | 142 | 75 |
| Reads | 1,170 | 1,150 | 955 | 776 |
| Calls | 9,200 | 10,600 | 8,800 | 7,600 |
| Processor seconds | 4.7 | 5.1 | 4.1 | 3.2 |
| Typical downtime, s | 0.98 | 1.52 | 1.93 | 1.36 |

The first move shows the last roots alone. They can save 39 commits, and the rest of its fall is noise, as are its calls and times: 90 idle nodes make most calls here, and that run took longer.
That leaves about 30 to the first cut. **The aim is missed:** 40 of the 75 are the journals' openings, and 35 the move's own and the sites' idle work.

### The roofline

For a repeat move of guests that stop at once, from the request until they start. It is counted from the code, with 40 ms for a trip over the link, 5 ms for a commit and 5 ms for a round of durable writes.

| In turn | Needed | Before | Now |
|---|--:|--:|--:|
| Trips over the link: the offer, its answer, the hand-over | 3 | 3 | 3 |
| Commits | 8 | 17 | 14 |
| Rounds of durable writes to storage | 1 | 2 | 1 |
| Seconds | 0.165 | 0.215 | 0.195 |
| Of which the guests are down: one trip, one round of writes, and these commits | 4 | 7 | 7 |

The first cut took three commits in turn: its hold, the folds, and keeping the idle disks. The last roots gain the leader's time and none of the flock's, since the hosts' 40 commits ran side by side.
So one move is within a fifth of its floor by this count, and a site's time is its processors': about 0.9 s for each flock on 32 cores, against a critical path of 0.2 s. Most of that is the destination's walk, at 2,000 to 2,700 `site.ask` calls for each flock.
