# An estate on separate machines

## The questions

On one machine, both sites and the guests share 32 cores. An evacuation of 1,000 flocks used 1,130 processor seconds there, so [its 48 s](estate-figures.md) say little about any one node. Only more machines can answer these:

1. Do the target's times hold when the catalog's leader, the hosts and the storage nodes have their own processors and a real network, also with a rack lost at the peak?
2. Do calls between link nodes and 300 storage nodes a site still dominate a 3 TB move?

The first needs every flock and VM, since they load the catalog, but not every byte. It gets 1,000 flocks, 40,000 VMs, and a tenth of the writes and of the link. Five racks need 15 storage nodes to give each three.

The second was to run at full size, but the first took too long. A quarter of the size can still show whether the cost of a GB on the link has fallen since [0.6.0 ran there](scale-quarter.md), on 75 storage machines a site.

[The figures of 0.8.0](scale-0.8.0.md) have the machines and the tables, and [the log](estate-on-machines/log.txt) every command and step.

## Three suspects from one machine

| Symptom | Cause |
|---|---|
| The old site's return never ended | The benchmark's. It waited for a moment with no jobs, and the schedules' copies never leave one. With 100 flocks, all were fenced within 20 s while it went on waiting |
| `restart evacuate` failed once with "a client left without NBD_CMD_DISC" | Probably the host's, by reading alone: killed between making a ticket and filling it, it left one that nobody could hand in. Tickets are now renamed into place. Three restarts under heavy writes did not repeat the failure, and no test does |
| With seed 4, the boots after a restart stalled | Not found. On separate machines the same seed had all 40,000 running after 24 s. It was not tried again on one |

## Method

One more machine runs all guests, and reaches each host's sockets through a relay. So one process knows every flushed write, and reads the work lost from the disks. Guests on the hosts would have had to carry that knowledge between sites.
The price is a hop for each request, and a limit of 768 boots at once. **The time from served to running is therefore partly the benchmark's queue,** and it was not measured how much.

| Run | Build | Writes | What it did |
|---|---|---|---|
| a | 11ad624f, with a draft of plans | 200 blocks a second | Each step by a request for each flock |
| b | The same | 80 to 85 MB/s | Two evacuations by one command, the second with a rack lost. Then a large move, and a failover |
| c | e2cdfec9 | 105 MB/s | A failover by one command |

Priorities ordered the queues and the link only in c. Half of each block compresses away.

## What limits each miss

No second design was tried, so the remedies are guesses.

| Miss | Measured |
|---|---|
| Evacuation in 65 s, against 20 | Not processors: the two leaders used 1.8 of their 8 cores, and all nodes 29 of 236. A site lets 32 moves out of its queue, so each held its place for 2 s. `job limits --moves` is the thing to try |
| 126 commits a move, against 30, and 12 a snapshot, against 3 | Both count the guests' work. With no step under way, the site made 940 to 1,270 commits a second just after boots, and 200 later. No snapshot was of idle disks |
| `status` in 268 to 552 ms | Its reply has 12 kB. The time was not broken down |
| 2,126 jobs waiting for a dead site | The link nodes and voters used 5 cores, and the leader sent 51 MB/s. That includes 1,000 schedules, which go on cutting, so it does not test the 0.1 cores for [jobs alone](waiting-jobs.md) |
| A lost rack added 109 s until all ran, and 247 s until complete | See below |

### The lost rack

After 28 s, the destination's leader, one link node of four and three storage nodes of 15 were frozen for good, and two hosts of ten were killed for 3 s. Both sites had just collected garbage. No write waited more than 2.3 s, and the longest downtime was 10.1 s.

**The two evacuations do not compare well.** The first sent 4.7 GB. The second sent 19.2 GB, of which the guests' writes meanwhile explain about 13.
In the 242 s between them only 4.0 GB crossed, where the writes came to about 10, so it began with a backlog. A 300 GB import ran at the standby for 90 s of that time.

That is a finding of its own: **after an evacuation, the last flock had a new copy only after two of its periods.** With schedules of over 2.5 minutes that would miss the target. The cause was not looked for.

## Mistakes

- Run b killed east while the large flock was still arriving from there. The failover rightly failed for that one flock of 1,006, and the benchmark then gave up without its figures. Run c replaced it.
- Reading back all of c's 22 GB ended after 100 s, when the guests' machine ran out of ports. It had found no wrong byte, but **only the boots' checks are whole:** four blocks of each base, each disk's last eight numbered writes, and its last 60 KiB. The check now dials again.
- The p99 without schedules was taken just after 40,000 boots, which flatters the ratio. The worst with them is 1.8 times the best without.

Not run: a flock that outruns the link, a single node's death, any fault in a failover, collection that had anything to free, 3,000 flocks, and any step twice.

## One large flock, at a quarter of the size

The build was e2cdfec9. **It ran the flock later than 0.6.0 did, and a GB on the link costs about as much.** The old release did not run on these machines, so the table cannot part code, machines and method.

| | Base missing: 0.6.0 | Now | Base held: 0.6.0 | Now |
|---|--:|--:|--:|--:|
| The first VM starts, s | 0.9 to 1.1 | 3.7 | 0.9 to 1.2 | 2.0 |
| All run, s | 3.7 to 4.0 | 6.9 | 2.8 to 3.3 | 4.9 |
| Complete, s | 127 to 130 | 133 | 73 to 74 | 63 |
| GB on the link | 38 | 38 | 22 | 14 |
| Fill | 96 to 98% | 94% | 96 to 97% | 76% |
| Processor seconds | 4,330 to 4,380 | 3,980 | 2,910 to 3,060 | 2,015 |

- Most of the loss is before the VMs start. The method differed in two ways that may explain some: these guests must be stopped by a hook, and with the base missing no copy had warmed the link since every node's restart. Neither was timed apart.
- With the base held, as many chunks crossed in a third fewer bytes. The link ran at about 200 of its 312 MB/s for the first half, so something else limits that phase.
- Storage nodes still take 58% and 51% of the processor time. What 300 of them take is not answered.

The first move arrived stopped. The stand-in guests ended with their boots, and a move now leaves off a guest that has powered itself off. They now stay on until a stop hook runs.
That move gave the first column's last four rows, and its processor time includes 90 idle seconds.
