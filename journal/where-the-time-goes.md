# Where the time goes

The main job is to move a whole site's flocks and have them running at the other. Each section is one run, the oldest first.

## 1,000 flocks on one machine, which was not quiet

```text
flockshift bench estate --flocks 1000 --seed 4 --one-command --urgent-every 30s --every 2m protect evacuate
```

The build was bc1f6946, with the benchmark as it was then: 40,000 VMs in the project `default`, 200 small writes a second, and boots of seven requests. So it has the full count of flocks and almost none of the bytes.
Both sites, of 5 storage nodes and 16 hosts each, shared a 32-core AMD EPYC VM and one ext4 disk. A script read `/proc` each second, the nodes' metrics every five, and the plan and the open jobs every two or three. `perf` sampled the whole machine.

**Builds and large file copies began on the machine during the run.** The nodes got 12 cores from 30 to 90 s, and 4.5 after 120 s, with a load average of up to 250. The run was stopped after 382 s.
Its counts hold. Its times are those of a starved site.

| | |
|---|---|
| The time | Not finished: 369 of 1,005 flocks were complete after 382 s. At its best minute's pace it would have taken 280 s |
| The limit | About 0.3 s. That is one round trip of 0.08 s, about 0.1 s for the 130 MB that would cross 10 Gbit/s, and 0.1 s for 280,000 requests of an assumed 10 µs on 32 cores. It is reasoned, not measured |
| The limit of this code | 97 s: 3.1 processor seconds for each flock, on 32 cores |

| Flocks, s | The first | A tenth | A quarter | Half | 90% | The last |
|---|--:|--:|--:|--:|--:|--:|
| Has a job | 22 | 22 | 42 | 62 | 100 | 136 |
| Out of the queue | 22 | 46 | 70 | never | never | never |
| Served | 22 | 52 | 72 | never | never | never |
| Complete | 24 | 56 | 86 | never | never | never |

A flock's downtime, as its move reports it, was typically 3.6 s, and 85 s for the slowest 1%. Before the evacuation the slowest 1% of writes took 97 ms.

### From 30 to 90 s, in which 234 flocks arrived

| The machine's time | % |
|---|--:|
| The nodes compute | 20 |
| They wake threads and wait for events, in the kernel | 6 |
| They use files, in the kernel | 5 |
| They send and receive, in the kernel | 5 |
| Their other work in the kernel | 2 |
| Other programs | 12 |
| Idle, with a thread awaiting the disk, which was 87% busy | 32 |
| Idle | 6 |
| Taken by the VM's host | 12 |

The profile is flat: no function has over 3% of the nodes' time.

| For each flock that arrived, with the schedules' share | |
|---|--:|
| Commits | 241 |
| Reads of the catalog | 1,600 |
| `site.ask` calls | 1,900 |
| `journal.probe` calls, nine for each `journal.create` | 1,300 |
| Bytes on the link | 140,000 |

**They mostly waited for the catalog.** On average 255 transactions were under way, and each took 0.27 s, of which a sync of the log was 0.05 s.
Of the 32 places for moves, 10 were stopping VMs, 7 sending a boot set and 5 handing over. Beside them ran 50 copies and 25 cuts of schedules, among them the copies back of flocks that had just arrived.

### Why the last were last

1. **They waited in the queue,** behind 32 places. No flock moved for the first 22 s, while the plan estimated them all.
2. **Starved, the site did not slow down in proportion, but collapsed.** From 120 to 360 s it had a third of the cores and made a thirteenth of the pace, 0.3 flocks a second. Each arrival then cost 15 processor seconds and 10,000 reads.
   Up to 520 copies were queued and 270 ran or were stalled, since moves have no precedence over schedules.
3. Fourteen moves failed because a guest was still connected. That is the benchmark's doing: its guests connected for each write, and a slow write outlasted the move's patience.

## A quarter of the target, on 89 machines

This and the next run answer [the questions for separate machines](playing-the-target.md#the-questions-for-separate-machines). Both are single runs of a release build of 760af313,
which is from before the changes to schedules' turns, to plans and to the pacing of writers. Together they held 280 cores for 27 minutes, which is 124 core-hours.

| Virtual machines in each site | Nodes |
|---|---|
| 25 of 2 cores | 75 storage nodes, in five racks |
| 12 of 4 cores | 60 hosts, and the guests |
| 3 of 8 cores | Link nodes, one of which led the catalog |
| 4 of 4 cores | Voters |

The link had 2.5 Gbit/s and 80 ms, and a round trip within a site took about 2 ms. Packets had up to 60,000 bytes, and processors differ by up to twofold.
**The machines' own overhead was large.** On a busy storage machine, the tunnel and the VM's agent each took 0.3 of its 2 cores, the VM's host stole a fifth, and the three nodes had 0.75. So the storage tier was smaller than its 50 cores.

```text
flockshift bench estate --sites DIR --size 1/4 --minute 30s --seed 5 wait protect wait evacuate copied failover check
```

That is 250 flocks with 9,758 VMs in 12 projects, and whole boots. [The log](where-the-time-goes/quarter.txt) has each step.

| Steady, for 30 s each | Unprotected | Protected | Target |
|---|--:|--:|--:|
| Written, of 250 MB/s asked | 250 | 250 | |
| Processor seconds for each GB | 124 | **200** | 150 |
| A typical write, and the slowest 1%, ms | 16, 1,250 | 30, 770 | At most double |
| The oldest copy, as reported: the tenth, and all, s | | **18, 173** | 10, 30 |
| On the link, of 312 MB/s | | 98 | |
| Calls, commits and reads of the catalog a second | 89,000, 710, 1,500 | 125,000, 950, 6,900 | |

**The writes are carried, but protection does not keep up.** First copies took 143 s at 159 MB/s. Repeat copies crossed at about 100 MB/s, in chunks of 5 kB, which is about what the guests add once compressed, so the backlog stayed.
The link nodes used 1.4 to 3 of their 8 cores and waited for the storage machines, which were full. The cost for each GB would be higher if the copies kept up, and the unprotected figures are from just after 9,758 boots.

### The evacuation did not finish

It was stopped after 650 s, with 208 flocks complete. The benchmark then had printed no table, so these times are from its progress, to within 15 s. No failover or `check` followed.

| Flocks, s | Half | 90% | The last |
|---|--:|--:|--:|
| Out of the queue | 60 | 90 | 90 |
| Launched | 60 | 90 | 120 |
| Running | 195 | 270 | **285** |
| Complete | 420 | never | **never** |

**The limit is about 30 s:** the 8.7 GB that crossed in its first 7.5 minutes, on a full link. What was left after that is not known. All 9,758 boots read right, and no acknowledged write was missing at any of them.

| Samples of 2 to 3 s, after 200 to 240 s, of the destination | Computing | In the kernel | Interrupts | Stolen | Idle |
|---|--:|--:|--:|--:|--:|
| One storage machine, % | 17 | 52 | 10 | 20 | 2 |
| One host's machine | 25 | 24 | 5 | 26 | 21 |
| One link node's | 25 | 8 | 2 | 3 | 61 |

**Why the last were last: the destination's storage nodes fell into a storm that fed itself.**

1. A move gives up its place at its launch, so 168 streamed at once, while 190 flocks were booting. Beside them ran 45 copies back and 40 cuts.
2. That filled the storage machines. A journal's writer takes a node for silent if it lags and answers no ping in 200 ms (`PING_TIMEOUT` in `disk/src/journal/nodes.rs`), and moves the journal to other nodes, which were as slow.
3. One machine's five hosts logged 12,000 such moves a minute, for two minutes. A storage node answered 250 pings, 230 `journal.create` and 110 `journal.delete` a second, beside only 280 appends.
   The source's hosts made 31,000 such moves over the whole run.
4. So fetches waited at `look`, which asks the storage nodes what they have: 5,800 were waiting there at once. The link fell to 16 MB/s, a twentieth of its rate, and nearly as much again was going back.

The storm has not been tried with a brake, nor on storage machines with more room. The first things to try are to move no journal while most nodes lag, to keep a move's place until its boot set has arrived, and to hold copies back until the moves are complete.

At the end, the leader's process had 1,100 sockets, a storage node 800 to 850 and a host 560. The destination's link nodes had reached 3.3 GB of memory, against 1.0 at the source.

## 1,000 flocks with few bytes, on the same machines

```text
flockshift bench estate --sites DIR --flocks 1000 --writes 200 --link 2500mbit --base 1MiB --boot-requests 8 \
  --every 2m --urgent-every 30s --seed 4 protect evacuate copied failover check
```

That is 40,000 VMs in 50 projects, which write 3.3 MB/s and make tiny boots. `copied` was cut short after 12 s, with 275 flocks to go. [The report](where-the-time-goes/full-count.txt) has every kind of machine.
No flock failed, the load generator kept up, and `check` read back all 53 GB.

| | Evacuation | Failover |
|---|--:|--:|
| **Until all ran, s** | **111** | **28.9** |
| **The limit, s** | **0.98** | **0.06** |
| How it was counted | The bytes that arrived, on a full link, and one round trip | The boots' requests through bare sockets, on the hosts' 48 cores |
| Out of the queue: half, 90% and the last | 64, 100, 109 | 15, 22, 24 |
| Served | 66, 102, 111 | 16, 24, 28 |
| Running | 67, 102, 111 | 16, 26, 29 |
| Complete | 71, 105, 114 | 17, 26, 29 |
| The urgent tenth ran | 29 | 12 |
| A typical write, and the slowest 1%, ms | 10, 131 | 23, 1,250 |
| Processor seconds, commits, reads and calls for each flock, with the schedules' | 4.6, 279, 2,300, 13,300 | 0.9, 51, 270, 2,900 |
| Work lost, from the disks: the tenth, and all, s | None | 30, 98 |

| The destination until 90% ran: evacuation, and failover, % | Computing | In the kernel | Awaiting the disk | Stolen | Idle |
|---|--:|--:|--:|--:|--:|
| The leader's machine | 26, 23 | 24, 22 | 0, 0 | 9, 2 | 41, 52 |
| Other link nodes | 18, 12 | 18, 17 | 0, 0 | 6, 7 | 58, 64 |
| Storage | 9, 11 | 28, 38 | 2, 1 | 9, 12 | 52, 38 |
| Hosts | 11, 19 | 13, 23 | 0, 0 | 9, 9 | 67, 49 |

The kernel's share is not broken down by measurement. It includes the tunnels and the files.

**The evacuation waits, and has no long tail.** No kind of machine was over two thirds busy. The last tenth took as long as the others once out of the queue, 2.4 s against 2.3, and had only queued longer.
Nothing left the queue in the first 15 s, and then 11 flocks a second did, through 32 places that each took about 3 s. More places would be the first thing to try, since the machines have room for about twice the pace.
Beyond that it is the 13,300 calls for each flock, a third of them `site.ask` and a twelfth `journal.probe`.

**The failover's last were the largest,** with 125 VMs against 31, and one host was the slowest for 57% of them. Its storage machines were the busiest, at up to 85%.

First copies of the 1,000 flocks took 145 s, which is 7 a second with an idle link. The benchmark's figure for downtime, 74 s, was wrong: it counted from the last write of flocks that write once a minute. It now leaves those out. The moves reported at most 2.5 s.
