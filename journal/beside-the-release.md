# Beside the release

## The problem

Most changes for moves and schedules were measured once, in developers' builds, on a machine with a load of over 100. So it was not known what they gain over 0.9.0, or what got worse.

## Method

Release builds of 0.9.0 (01c122ec) and of the newer code ran in turn, three times each, with no warm-up. The machine was a VM with 32 AMD EPYC cores and 128 GiB that ran nothing else, though its host has other tenants.
Both sites were processes on it, with their data in memory. One script drove both builds. Each cell has every run, in order.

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
