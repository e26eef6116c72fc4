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
