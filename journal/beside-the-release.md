# Beside the release

## The problem

Most changes for moves and schedules were measured once, in developers' builds, on a machine with a load of over 100. So it was not known what they gain over 0.9.0, or what got worse.

## Method

Release builds of 0.9.0 (01c122ec) and of the newer code ran in turn, three times each, with no warm-up. The machine was a VM with 32 AMD EPYC cores and 128 GiB that ran nothing else, though its host has other tenants.
Both sites were processes on it, with their data in memory. One script drove both builds. Each cell has every run, in order. Later fixes were not timed.

## 500 flocks move at once

The estate study's script, which is not in this repository, launches 500 flocks of 40 sparse disks with `--disks-only`, on 5 storage nodes and 16 hosts at each site. It writes one block to each disk and takes a snapshot.
It then asks the API for all 500 moves at once, and reads that block and its two neighbours from each of the 20,000 disks. All were right in every run.
No guest writes or boots meanwhile, and downtimes are as the moves report them. Processor seconds include the set-up and the checks.

| b5bcae1b, with [admission](admission.md) and [fewer commits](commits-of-a-move.md) | 0.9.0 | b5bcae1b | Ratio of medians |
|---|---|---|--:|
| The first flock is served, s | 3.0, 2.4, 2.4 | 2.2, 2.5, 2.7 | 1.04 |
| Half are, s | 15.7, 13.7, 14.5 | 11.6, 13.4, 13.5 | 0.92 |
| The last is, s | 26.4, 24.6, 25.1 | 19.5, 20.7, 20.8 | 0.82 |
| A flock's downtime, median, s | 0.4, 0.4, 0.4 | **0.9, 0.8, 0.9** | 2.3 |
| The worst, s | 0.8, 0.8, 0.6 | **1.7, 2.1, 2.0** | 2.5 |
| Processor seconds, by the VM's kernel | 1,114, 1,113, 1,084 | 861, 894, 905 | 0.80 |

An earlier build ran the same way, on another VM of that kind:

| a008778a, with 32 places for moves | 0.9.0 | a008778a | Ratio of medians |
|---|---|---|--:|
| The last is served, s | 27.1, 26.4, 25.2 | 23.4, 23.9, 21.6 | 0.89 |
| The worst downtime, s | 0.8, 0.9, 0.8 | 0.9, 0.7, 0.6 | 0.88 |
| Processor seconds, by the VM's host | 1,289, 1,256, 1,226 | 1,140, 1,136, 1,076 | 0.90 |

**The last flock is served 4 s sooner than on 0.9.0, but each is down for over twice as long.** That came after a008778a. The likely cause is admission, which lets up to 128 moves share the same processors.
No run held the newer build to `job limits --moves 32`, so that is not shown. The aim of 1,000 flocks in 20 s was not run. Half as many take that long.

## 200 flocks evacuate, and a node fails

`bench/move-cost.py FLOCKSHIFT --flocks 200 --vms 2 --hosts 4 --fault FAULT`. The flocks go west with no fault, and meet it on the way back, once a third are up.
Disks are written before each move, and not during it. Every write was read back in every run. Outages are as the plan reports them, and the newer build counts them until the guests are ready.

| `--fault` | | 0.9.0 | b5bcae1b |
|---|---|---|---|
| `kill-links`, one at each site | Complete, s | 3.3, 3.3, 3.3 | 3.0, 3.0, 3.0 |
| | Median outage, s | 0.08, 0.08, 0.08 | 0.09, 0.10, 0.09 |
| | The worst, s | 0.25, 0.27, 0.17 | 0.23, 0.20, 0.28 |
| `pause-host`, at the destination | Complete, s | 26.6, 26.1, 26.1 | 5.5, 5.5, 5.5 |
| | Median outage, s | 0.10, 0.11, 0.11 | 0.09, 0.09, 0.09 |
| | The worst, s | 22.77, 22.80, 22.79 | **4.06, 4.05, 3.84** |

| The first moves of those six clusters | 0.9.0 | b5bcae1b |
|---|---|---|
| Complete, s | 4.8, 4.9, 4.9, 4.9, 4.9, 4.9 | 3.8 in each |
| The worst outage, s | 0.15, 0.14, 0.16, 0.15, 0.14, 0.15 | 0.15, 0.14, 0.15, 0.14, 0.17, 0.14 |
| Commits for each flock | 35 in each | 30, 29, 30, 29, 30, 30 |
| Calls | 1,184, 1,176, 1,161, 1,192, 1,201, 1,180 | 1,065, 1,054, 1,064, 1,051, 1,039, 1,064 |
| Processor, ms | 338, 335, 334, 350, 343, 351 | 291, 287, 292, 284, 299, 293 |

A paused host costs 4 s where the aim was 8. A killed link node costs neither build anything here, so the [9.4 s on a starved machine](silent-nodes.md#with-200-flocks) did not recur.
But these flocks are small and idle, and **0.9.0's reported 9 to 13 s with busy flocks did not show either.** So this is no evidence that it was mended.

## Schedules

These runs and the next section's had 7bfa339a, with [waves](waves.md) and [convoys](convoys.md), on a third VM. Its host was busier: over each whole run of the three scripts, the VM's processors waited for it
for 11, 120 and 976 s with 0.9.0, and 332, 11 and 461 s with 7bfa339a.

Flocks have 40 disks and keep 12 snapshots, in a project other than `default`. A turn's figures are of 20 s, and include the guests' writes and all background work.
The link is then cut, the standby takes over, and the work lost is read from every busy disk. No run read a wrong byte.

| `bench/turns.py FLOCKSHIFT --flocks 1000 --every 5 --settle 80` | 0.9.0 | 7bfa339a | Aim |
|---|---|---|--:|
| Work lost, worst, s | 103.7, 103.7, 103.5 | **6.2, 7.5, 5.7** | 10 |
| Median, s | 99.7, 99.8, 100.8 | 2.1, 1.5, 1.5 | |
| Turns a second, of 200 due | 12.1, 12.4, 12.0 | 201, 200, 204 | |
| Cores | 12.0, 12.2, 12.8 | 5.0, 4.8, 5.8 | |
| A turn's commits | 25.6, 26.8, 26.1 | 0.5, 0.5, 0.5 | 3 |
| Reads | 1,151, 1,160, 1,160 | 12, 12, 12 | |
| Calls | 3,534, 3,486, 2,799 | 47, 47, 45 | 100 |
| kB between nodes | 6,481, 6,490, 6,559 | 578, 582, 576 | |
| Processor, ms | 992, 986, 1,063 | 25, 24, 28 | 30 |
| A flushed write's p99, ms | 15, 10, 30 | 33, 14, 22 | |
| The whole script, s | 182, 206, 188 | 168, 168, 228 | |

All four aims are met. Two cautions apply to 0.9.0's column. Its copies took 82 s, so its loss is about the age of the schedules, and a longer run might lose more.
And its turns carry the cost of that backlog: one that keeps up takes [15 commits, 957 calls and 298 ms](fresh-copies.md#result).
The newer build's third run took a minute longer than its others. The script does not time its set-up or its failover, so I do not know where.

| `--flocks 60 --busy 40 --every 5 --settle 20` | 0.9.0 | 7bfa339a | Aim |
|---|---|---|--:|
| Work lost, worst, s | 12.1, 12.8, 13.9 | 5.0, 4.7, 5.0 | |
| Median, s | 6.4, 6.2, 7.3 | 1.9, 1.2, 1.9 | |
| Turns a second, of 12 due | 12.2, 12.4, 12.2 | 12.1, 11.9, 12.0 | |
| Cores | 12.8, 11.9, 13.9 | 4.6, 3.6, 4.0 | |
| A turn's commits | 44.2, 44.6, 41.0 | 9.4, 11.7, 11.7 | |
| Calls | 3,439, 3,397, 3,165 | 942, 1,009, 998 | |
| Processor, ms | 1,047, 963, 1,143 | **382, 298, 333** | 220 |
| A flushed write's p99, ms | 32, 20, 40 | 55, 15, 16 | |

With every disk busy a turn costs a third of what it did, which is still 1.5 times its aim. A thousand such flocks were not run.

## Scattered changes

`bench/repeat-cost.py FLOCKSHIFT --booted 0 --nodes 30` writes 0.72 GB to 24 disks and moves them again. Each run drew its own seed, and read every write back.

| | 0.9.0 | 7bfa339a | Ratio of medians |
|---|---|---|--:|
| Sending, processor seconds a GB | 104, 114, 94 | 87, 92, 70 | **0.84** |
| Of those, the source's link nodes | 38.1, 40.9, 36.1 | 25.9, 26.2, 23.5 | 0.68 |
| The source's storage nodes | 15.1, 19.9, 13.7 | 14.4, 21.4, 11.7 | 0.95 |
| The destination's link nodes | 29.3, 29.1, 26.8 | 26.3, 23.5, 20.6 | 0.81 |
| The destination's storage nodes | 20.8, 23.8, 17.1 | 20.6, 21.0, 14.2 | 0.99 |
| Link bytes for each byte | 0.352, 0.350, 0.349 | 0.362, 0.355, 0.352 | 1.01 |
| Seconds to send | 3.3, 3.3, 2.9 | 4.3, 3.3, 2.9 | 1.00 |
| Writing, processor seconds a GB | 233, 189, 190 | 212, 160, 184 | 0.97 |

**The aim was 0.45, and is missed by far.** The gain is a sixth, where a busy machine had shown a quarter, and only the link nodes gained. A hundred nodes were not run.
