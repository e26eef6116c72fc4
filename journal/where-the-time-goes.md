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

## A quarter of the target again, on 84 machines

This answers [the questions for a second run](playing-the-target.md#the-questions-for-a-second-run). It is one run of a release build of 00b16c91 with the first version of [waves](waves.md), and took 167 core-hours.
**The machines changed too:** storage machines have 4 cores in place of 2, and a site's four voters share two. The rest is [as before](#a-quarter-of-the-target-on-89-machines), and `bench/sites/machine.sh` set it up.
The tunnel and the VM's agent still took 0.7 cores of each busy machine. Their hosts stole 10 to 15% on average, and half of the worst ones.

```text
flockshift bench estate --sites DIR --size 1/4 --minute 30s --seed 23 wait protect hold wait evacuate copied hold failover check
```

[The log and report](where-the-time-goes/quarter-again.txt) have each step, and [the samples](where-the-time-goes/quarter-again-samples.txt) the metrics and machines over time. Misses are in bold.

| | The first run | This one | Target |
|---|--:|--:|--:|
| First copies of all flocks, s | 143 | 337 | |
| The oldest copy behind a backlog, as reported: the tenth, and all, s | **18, 173** | **17, 127** | 10, 30 |
| The same once the backlog had been [cleared by hand](#priorities-halve-the-link) | | 10, **50** | 10, 30 |
| Work lost in the failover, from the disks | Not reached | 6.1, **128** | 10, 30 |
| Processor seconds for each GB: unprotected, and protected | 124, **200** | 157, **236** | 150 |
| A typical write, and the slowest 1%, ms: unprotected | 16, 1,250 | 14, 548 | |
| Protected | 30, 770 | 11, 371 | At most double |
| Evacuation: all run, and all is complete, s | 285, **never** | 146, 146 | 300 |
| The most that a flock was down in it, over its first launch, s | | **84** | 10 |
| The oldest copy during it, as reported: the tenth, and all, s | | **31, 88** | 10, 30 |
| Failover: the tenth runs, and all, s | Not reached | **186, 187** | 30, 120 |
| Rehearsal of all 250 flocks, which serves disks and boots nothing, s | | 18 | **Every flock boots** |
| Journals that left a slow node, at the evacuation's destination | 12,000 a minute on 5 hosts | 512 in all on 60 | |

No flock failed. All 9,758 boots read right each of three times, and the evacuation lost no acknowledged write.
**`check` did not finish:** it had found nothing wrong when the time ran out after 7 minutes, and it does not say how far it has got.
`copied` was cut short after 84 s, with 5 flocks to go. The rehearsal was run by hand in the second `hold`, passed every flock in two batches, and ended 20 s before the site was killed.
Each site ran one cycle of collection, with nothing to free. No node was killed or paused but for the failover. The unprotected figures are again from just after the boots.

### Steady protection

| For 30 s, % | Computing | In the kernel | Interrupts | Awaiting the disk | Stolen | Idle | The nodes' processor seconds for each GB |
|---|--:|--:|--:|--:|--:|--:|--:|
| The home's storage | 11 | 29 | 5 | 6 | 10 | 37 | 98 |
| Its hosts | 22 | 23 | 5 | 0 | 11 | 39 | 52 |
| Its link nodes | 21 | 15 | 3 | 0 | 8 | 53 | 23 |
| The standby's link nodes | 19 | 13 | 4 | 0 | 3 | 62 | 23 |
| Its storage | 5 | 9 | 2 | 2 | 8 | 73 | 33 |

The voters add 5. **Two thirds of the cost is the guests' writes, with or without protection.** Each of the 15,300 writes a second makes three appends, and the folds put 65,000 copies of chunks a second.
Each storage machine's disk took 84 MB/s and 1,340 flushes a second, and in one profile three fifths of the storage nodes' time was in the kernel. So no change to protection alone can reach 150.

Unprotected, the nodes other than hosts cost 43% more than in the first run, for the same number of calls. The hosts, whose machines did not change, cost 5% more. Nodes with room to spare may batch less and wake more threads, but that was not tested, and the code may be the cause.

Waves copied only 3 of the 16 turns that were due each second, and 5 after the evacuation. A mean flock adds 20 MB in an interval and a wave takes at most 32 MiB, and a flock whose last copy is still queued stays with jobs. Those causes were not counted apart.

### Priorities halve the link

The first copies left a backlog of over 200 s, and yet the link was under half full. Every kind of machine was over a third idle, the standby's storage 78%, and the link's queue was mostly under 1 ms.
But a link node's window swung between 1 and 50 MB about once a second. So the 25 urgent flocks were given normal priority for 158 s, with the same 5 s interval.

| With a backlog | On the link, of 312 MB/s | One node's window, MB | Copies' ages |
|---|--:|--:|---|
| With priorities, for 200 s | **131**, and about 155 in the last minute | 1 to 50 | The oldest grew all along |
| Without, for 120 s | 237, and 250 in the first 10 s | 48 to 89 | The median fell from 111 s to 30 |
| With them, the other way, for 120 s after the evacuation | **115** | | The median grew from 38 s to about 50, and the oldest from 98 to 127 |

The guests add about 110 MB/s once compressed. **So with priorities the site just keeps level, and does not work a backlog off.** That is why the failover lost 128 s, and probably why the first run's copies stayed old, which was put down to its storage machines alone.
The steady figures above are from the minute after this trial, and the first copies' 337 s include its help. The last six of them had 256 VMs each.

The likely mechanism is by reading, in `link/src/schedule/parts.rs`. While one node's urgent bulk wants more, that node gets seven eighths of the link and the others share the rest.
An urgent copy begins five times a second and has about 2 MB, so it ends before it can use such a part, and the others' windows have drained meanwhile. The trial also changed the order of the queue, so it does not prove that.

### The evacuation and the failover

| | Evacuation | Failover |
|---|--:|--:|
| **Until all ran, s** | **146** | **187** |
| **The limit, s** | **20** | **3.6** |
| How it was counted | The bytes that arrived, on a full link, and one round trip | The boots' requests through bare sockets, on the hosts' 48 cores |
| Out of the queue: half, 90% and the last | 38, 61, 68 | 10, 12, 12 |
| Served | 42, 67, 72 | 12, 14, 15 |
| Running | 105, 145, 146 | 181, 186, 187 |
| The plan had ended, within 15 s | 75 | 15 |
| The urgent tenth ran | 32 | 186 |
| The first 90%, and the last 10%: mean VMs | 33, 97 | 28, 136 |
| Their mean boots, s | 47, 78 | 137, 174 |
| A typical write, and the slowest 1%, ms | 24, 2,490 | 10, 355 |

| The destination until 90% ran: evacuation, and failover, % | Computing | In the kernel | Interrupts | Awaiting the disk | Stolen | Idle |
|---|--:|--:|--:|--:|--:|--:|
| Hosts | 32, 30 | 36, 29 | 5, 4 | 0, 0 | 10, 12 | 18, 25 |
| Storage | 14, 12 | 35, 27 | 6, 5 | 5, 6 | 13, 12 | 27, 38 |
| The leader's machine | 31, 16 | 20, 16 | 4, 3 | 0, 0 | 5, 3 | 40, 61 |
| Other link nodes | 23, 10 | 15, 10 | 3, 3 | 0, 0 | 9, 22 | 51, 56 |

**Both now wait for the hosts' processors.** Those were 85% busy in the evacuation's second half, and 92% in the failover's first 90 s. Over the failover, the agents took 3,200 processor seconds and the guests 890, where bare sockets would take 170.
That includes the writes of the guests that already ran. A host's profile is flat, with a tenth in the sockets' copies and no other function over 3.3%.
This cluster has 200 VMs for each core of its hosts, which no real site would, so these times say little about one with 1,000 hosts. The guests also woke up to 60 ms late in the evacuation, and skipped 1,308 writes.

**Why the last were last.**

1. **In the failover, a slower machine.** One host machine of twelve had 46% of its time stolen. The others' boots had ended after 85 to 120 s, and its own took until 187.
   A flock's VMs are spread over the hosts, so 156 of the 250 flocks waited for it. Nothing moves a VM that has yet to boot.
2. **The urgent tenth has no precedence once it is served.** All 9,758 boots began within a few seconds and shared the hosts evenly. In the evacuation the tenth had a head start in the queue.
3. **In the evacuation, more work, and waiting for others.** The last tenth were three times as large and left the queue 27 s later. Admission kept mostly to 32 places, and the worst lag that it logged was 103 ms.
   A ping does not show boots that queue on a full host. So it stopped guests twice as fast as the hosts could boot them, which turned time in the queue into downtime: up to 96 s, where the moves reported 4.2.

The storm of journal moves did not come back. The other site's hosts left a slow node 2,400 times in 20 minutes, against 31,000. The brake and the larger machines cannot be told apart in that.

The storage machines had only 24 GB free, with two effects that a real site would not have. A segment keeps its folded writes until it has 256 MiB, so journals held 2.7 times as much as chunks, and nodes closed 4,300 segments early.
And each site logged about 2,300 times that a transfer's first estimate did not fit, and measured it.

### What to try next

| In order | Expected |
|---|---|
| Give urgent bulk only the part of the link that it can use, and leave the others' windows alone. Three link nodes on one machine, a backlog, and small urgent copies five times a second may show it | Twice the link. The trial's backlog went in 2.5 minutes |
| Admit a move by the boots that its hosts have yet to serve, and in a failover serve the urgent tenth's reads first | Less downtime, and the tenth in a tenth of the time. The last flock gains nothing |
| Place fewer VMs on a host that lags | About 110 s in place of 187 here |
| Fewer calls and flushes for each write and fold, after a run of both builds on the same machines | The only way to 150 s for each GB |
| A shorter interval than 20 s for large flocks, whose copies take as long again | The oldest copy under 30 s |

**The full size is not worth its cost until the first of those is done.** In this shape it has 1,440 cores, or 24 core-hours a minute. This run had reached the failover's end after 22 minutes, which would be 540 core-hours, and 8 minutes of `check` without the lost site would add 100.
The benchmark must change first, too. It launches 16 flocks at a time and checks 32, whatever the size, so its set-up of 227 s could take 15 minutes there. And `check` should tell its progress.

## The full size, on 229 machines

This answers [the questions for the full size](playing-the-target.md#the-questions-for-the-full-size), where the machines are described. It is one run of a release build of c47f5efd, which has the fixes to [priorities](priorities.md) and [admission](admission.md). It took 43 minutes and 986 core-hours.

```text
flockshift bench estate --sites DIR --size 1 --minute 30s --seed 41 wait protect hold wait wait kill pause host \
  cut rack hold rehearse hold evacuate copied hold failover rack quiet check
```

[The manual](../docs/scale.md#a-whole-site) has each target beside its figure, [the log and report](where-the-time-goes/full-size.txt) each step, and [the samples](where-the-time-goes/full-size-samples.txt) the metrics and machines over time.
**The writes were carried, and nearly every target was missed.** Protection never caught up, and each later step began behind its backlog.

The tunnel and the VM's agent took 1.1 cores of a busy machine. Its host stole a tenth on average, and about half from three or more machines of each site. A flock's VMs and a batch's chunks are spread over all machines, so most things waited for those.
How much of each miss is theirs is not known.

### What was done to it

It is not a clean run. Each of these was done by hand, most of them to find a cause or to reach the next step within the budget.

| When | |
|---|---|
| 17:14:20 to 17:16:27 | The nine hosts of the three slowest machines were in maintenance, to speed the set-up. That left them the emptiest |
| 17:16:58 | `protect` began. Its wait was cut short after 177 s, and the last first copy arrived after 760 s |
| 17:17:40 | `job limits --copies` went from 32 to 192 |
| 17:18:59 to 17:19:55 | The urgent tenth had normal priority. The copies that it queued then stayed behind the others, and spoil its ages until 17:23 |
| 17:21:08 to 17:25:39 | Each link machine had a second link node. From 17:22:50 the standby's two slowest had none |
| 17:22:04, 17:22:50, 17:23:22 | The leader was killed for 20 s, a link node and a storage node were paused for 25 s, and a host was killed. `cut` and the first `rack` were skipped |
| 17:29:34 | The evacuation began |
| 17:32:01 | The source's disks were held to one request a second, which cut the guests that were left to about a third of their writes |
| 17:33:15 | Schedules' copies to the destination were stopped, and those back held to 32 |
| 17:36:06 | The 3 TB move was refused, since its destination was being evacuated |
| About 17:39:30 | The destination's disks were full. Ten moves had been refused for room, one never launched, and 36 stalled |
| 17:42:01 | The destination was killed. Twelve flocks were then promoted and three failed over by hand, in the hope of ending the plan |
| 17:45:57 | The failover began, once the benchmark had given the plan up. The lost site's guests were paused until then, so that it would not try to boot them there |
| 17:49:02 | A rack was lost, with the leader. The budget ended a minute later, before that step, `quiet` and `check` |

### How it grows

| Steady and protected | A quarter | The full size | Times |
|---|--:|--:|--:|
| Written, and on the link, MB/s | 250, 106 | 1,000, 442 | 4.0, 4.2 |
| Calls to the home's storage nodes a second | 91,000 | 419,000 | 4.6 |
| Of those, for chunks | 32,000 | 186,000 | 5.8 |
| Journals' syncs | 9,200 | 36,500 | 4.0 |
| The disks' flushes | 34,000 | 188,000 | 5.6 |
| The storage nodes' connections | 40,000 | 793,000 | 20 |
| Commits, and reads of the catalog | 590, 2,800 | 2,000, 7,000 | 3.5, 2.5 |
| Calls to the standby's link nodes | 5,000 | 34,000 | 6.9 |
| Processor seconds for each GB: unprotected, and protected | 157, 236 | 172, 247 | 1.1, 1.05 |
| A typical write, and the slowest 1%, ms | 11, 371 | 12, 710 | |

So the cost of a GB hardly grows with the site, though connections grow with its square. **The catalog is not the limit:** the leader used 1.3 cores, and a commit took 20 to 60 ms.
It did change hands with no fault, at least twice at one site, and twice at the other before its disks were full. Voters logged that it kept a guest waiting and answered no ping.

| For 30 s, % | Computing | In the kernel | Interrupts | Awaiting the disk | Stolen | Idle | The nodes' processor seconds for each GB |
|---|--:|--:|--:|--:|--:|--:|--:|
| The home's storage and hosts | 15 | 31 | 6 | 5 | 10 | 32 | 110 and 57 |
| Its link nodes | 17 | 12 | 3 | 0 | 14 | 54 | 18 |
| The standby's link nodes | 20 | 15 | 4 | 0 | 15 | 46 | 24 |
| Its storage | 3 | 8 | 2 | 1 | 9 | 77 | 29 |

Even with no schedule and no fault, a thousandth of the writes took over 3.2 s. So this cluster cannot show whether a fault keeps them under 1 s. Only one figure stands out from that: a write of 24 s in the 98 s around the leader's death, which was not traced.

### Copies fill a third of the link

The link just kept level with the writes, at best, so the backlog of the first copies stayed. No kind of machine was over two thirds busy, and the link's queue was mostly a few milliseconds.

| Tried, once each and one after another | For, s | On the link, of 1,250 MB/s |
|---|--:|--:|
| 32 copies at once, the default | 30 | 351, and 562 at best |
| 192 | 70 | 416 |
| With no priorities | 50 | 521, and 631 at best |
| With them again | 30 | 442 |
| 24 link nodes | 90 | 305 |
| Without the four on the standby's slowest machines | 150 | 325 |
| 12 again, beside a rehearsal | 220 | 390 |

The mix of first and repeat copies changed meanwhile, so only large differences would count. **Three guesses were wrong:** the limit on copies, priorities, and each link node's 128 pieces under way, which the second node on each machine doubled.
Nor did the link speed up in the evacuation when the source's guests were slowed.

| A bulk piece's steps, ms | A quarter, at 237 MB/s | The full size, at 442 |
|---|--:|--:|
| `look`, at the destination's storage nodes | 54 | 131 |
| `claim` | 61 | 213 |
| `read`, at the source's | 165 | 240 |
| `gate` | 56 | 173 |
| `store` | 49 | 141 |
| Calls among the destination's link nodes, for each MB | 16 | 77 |

The cause was not found, but two things grew. Each round with the storage nodes takes about three times as long, since a batch now waits for the slowest of hundreds, and lingers for company first.
And the link nodes made 31,000 calls a second to deal tasks, poll and ping, for 1,000 pieces. Those seem to grow with the copies times the link nodes. With 24 link nodes they were 48,000, and the link was slower.
In the evacuation 360 copies ran beside the moves. When they were cancelled, the link went from 120 MB/s to between 280 and 600, and launches from two a second to four, though for only a minute.

The small disks may have a share. Copies of 16 GiB disks reserved terabytes by their first estimates, and the standby logged over 5,000 times that one did not fit and was being measured.

### The evacuation and the failover

| | Evacuation, 989 flocks | Failover, 953 flocks |
|---|--:|--:|
| **Until all of those ran, s** | **648** | **142** |
| **The limit, s** | **124** | **0.7** |
| How it was counted | The 155 GB that arrived, on a full link | The boots' requests through bare sockets, on the hosts' 600 cores |
| Out of the queue: half, 90% and the last | 239, 444, 507 | 48, 58, 60 |
| Served | 255, 466, 607 | 48, 59, 63 |
| Running | 286, 517, 648 | 99, 137, 142 |
| The urgent tenth ran | 269 | 37 |
| The first 90%, and the last 10%: mean VMs | 36, 72 | 27, 83 |
| Their mean boots, s | 25, 61 | 47, 81 |

| The destination until 90% ran: evacuation, and failover, % | Computing | In the kernel | Interrupts | Awaiting the disk | Stolen | Idle |
|---|--:|--:|--:|--:|--:|--:|
| Storage and hosts | 18, 16 | 26, 27 | 5, 5 | 3, 3 | 12, 9 | 36, 39 |
| Link nodes | 26, 7 | 18, 10 | 4, 3 | 0, 0 | 12, 13 | 40, 67 |
| Voters | 10, 10 | 14, 14 | 3, 3 | 1, 1 | 10, 3 | 63, 69 |

**The evacuation waited for the link,** which had the backlog to carry. Before it was eased, 181 flocks ran in 150 s. At that pace all would have taken 14 minutes, which is extrapolated, and flatters it, since the largest were last.
How long it would take from fresh copies is not known.

**The failover's first 35 s or so went to the urgent tenth,** which was served within 15 s and ran after 37. The machines were mostly idle meanwhile. The other 875 were then launched in about 25 s, and booted for 80.
A head start that ended once the tenth was served and the hosts had room might meet the 120 s. The flocks that the evacuation had failed are missing from it, and they had 22% of the VMs.

**The rehearsal served 968 clones in 36 s, and their boots took until 210.** Clones of `--disks-only` flocks ask for no memory, so every host ties and the first by name win. They used 129 of the 300 hosts, and one had 816 where the mean would be about 106.
The last boots were on four machines, while the other 96 idled.

**The dead host's 136 VMs were served after 27 s, and ran after 95.** Of 100 that were looked up, 87 had gone to the three slowest machines, which the maintenance had left emptiest. That is partly this run's doing, but a real site's emptiest host may be its sickest too.

On the full destination, folds failed and were retried, journals were created up to 23,000 times a second, and `stop --force` had not returned after 25 s. The failover from it found no wrong byte.

### Mistakes

- **The steps were a fixed list, and the failover came after the evacuation.** Once the backlog was known, the failover should have come first. The stalled plan then held the whole cluster for over five minutes, at about 140 core-hours, and that cost the read-back and the rack.
- The 3 TB flock was imported at the idle site, to be moved after the evacuation, which never ended. It had 50 disks of 60 GB on three bases, made to compress so well that three copies took about 84 GB. Importing took 4 minutes, and it could have been moved at any time before the evacuation.
- The disks were sized for 27 minutes of writes, and that was right. The plan had no slack for a step that took three times as long.
- Half the size would probably have shown the link's limit, and left the budget for a second run.

### What to try next

| In order | Expected |
|---|---|
| Give a small copy one or two link nodes in place of all, and send large backlogs through waves. Twelve link nodes and 200 small copies, with storage that answers in 150 ms, may show it in the simulation | Far fewer calls. It is the best lead for the link |
| Go on with a batch without its slowest storage nodes | Rounds as short as the quarter's |
| Stop schedules' copies of flocks that a plan is about to move | Twice the launches, as for a minute here |
| Begin a failover's other flocks as soon as the hosts have room | About 25 s |
| Count VMs when clones tie on memory, and weigh a host's speed in a restart | A rehearsal as quick as a failover, and a dead host's VMs running in about 35 s |
| Let the benchmark give up on a plan, and take its next step from the operator | No lost rows |
