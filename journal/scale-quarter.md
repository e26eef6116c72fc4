# Second designs, at a quarter of the size

[The full-size runs](scale-0.6.0.md) missed most targets and tried no remedy. This is one visit of 35 minutes to 175 machines, with `6fcea8d` ("now") and `7e9c317` ("before") in turn.
The latter is close to the full-size build. [Another page](scale-0.6.0/tables.md) has the table, and [the log](scale-quarter/log.txt) every run.

**The targets for time to running are met here, and the earlier build meets them too.** So the size and the machines met them, and not the changes. No host here was slow, and the source's hosts had cores of their own.
Nothing in this entry shows that they are met at full size.

## Method

As at full size, with these differences.

- A quarter of everything but a disk's size: 13 VMs of 60 GB on one base, and a storm of five moves beside 250 clones. One base is a third of three, so 38 GB cross where a quarter would be 30.
- Bulk [waits for boots](bulk-after-boots.md) for at most 3.1 s at this size, against 12. A flock of 780 GB also does not show the walk's new order, which matters above 2 TiB.
- The hosts' run folders were saved and put back with their data, so no start hook ran twice.
- Before the warm move of "now" nothing was restarted. Before that of "before" every node was, so its caches were colder.

## Before and now

| Seconds | Started, before | Now | Running, before | Now |
|---|--:|--:|--:|--:|
| Bases missing | 1.8, 2.4 | 0.9, 0.9, 1.1 | 3.6, 4.2 | 3.7, 3.8, 4.0 |
| Bases held | 2.0, 2.2 | 0.9, 1.2, 1.2 | 3.1, 3.1 | 2.8, 3.1, 3.3 |
| Repeat | | 1.3 | | 2.4 |
| Kept warm | 1.5 | 0.9 | 2.0 | 1.4 |
| The storm's moves | 4.9 to 6.8 | 3.5 to 5.4 | 16.6 | 15.0, 16.6 |

[Asking the source about room](time-to-start.md) halved the time to the start. **A first move runs no sooner for it,** because its boot set crosses at the same pace and the guests now wait for that at the destination.
So with guests that stop at once, as these do, the time from their stop to their last boot read grew: from 1.6 s to between 2.1 and 2.7 with the bases held. The slow check had been holding the stop back by accident, and only in sites that were short of room.
I kept the change, because a real guest's shutdown should fill that second, as [the stop's lead](time-to-running.md) intends. That was not measured.

## Each target, its designs and its limit

| Target | Designs | Measured limit |
|---|---|---|
| Debian boots, and repeat and warm moves | Asking the source about room, and [weighing slow hosts](slow-hosts.md) | With the bases missing, 0.9 s to the start, about 1 s of reads that outrun the boot set, about 1.2 s for twelve reads that the profile lacks, and 0.5 s of other reads |
| The storm in 15 s: 15.0 and 16.6, and 13.6 and 14.7 in the runs with faults | The same two, and [the divided pace](boot-set-wait.md#twenty-moves-stopped-their-guests-too-soon) | **The hosts' processors.** All four were 74 to 90% busy for the last 8 to 12 s, with 350 boots on 16 cores. The agents used 57 to 76 of those core-seconds, and the rest went to the replaying guests and the tunnels |
| A killed or paused node adds 2 s | None needed | Both runs were faster than both calm ones, so the cost is under the 3 s by which runs differ. The worst read took 2.7 and 3.5 s, against 1.9 |
| Fill with the bases held | The walk's new order, not shown here | 96 to 97%, and 95% before. The full-size dip to 70% does not occur at this size |
| A repeat move complete in 1.15 times its link time: 1.36 | [Two quicker rate ramps](one-scheduler.md), which gained nothing | The link carried 145 MB in the first 5.5 s, where it could have carried 1,700. That alone passes the 3.5 s allowed. It then ran at 81 to 98%. West had just been restarted, and no copy had warmed the link |
| Processor seconds, a quarter of 5,000: 4,330 to 4,380 | Fewer link nodes, below | 114 s for each GB on the link, against 131 at full size and a target of 42. Storage nodes take 57% of it |

Starting the storm's moves sooner would not help. Its clones start after 0.6 to 2.8 s, and end with the moves that start after 4.
A fetch for a guest took a mean of 109 to 148 ms in the storm, against 156 before and 97 in one move. Looking for a boot piece's chunks took 42 ms, against 20 in one move.

## Fewer link nodes

Larger machines did not fit in the visit, so I removed three of each site's eight link nodes, and moved the flock once with the bases held.

| | Eight, three runs | Five |
|---|--:|--:|
| Complete, s | 73.2 to 73.6 | 73.2 |
| Calls that a west storage node answered | 18,800, 18,900 | 13,900 |
| Processor seconds of west's storage nodes | 1,170 to 1,280 | 1,020 |
| Of east's link nodes | 690 to 710 | 390 |
| Of all nodes | 2,910 to 3,060 | 2,340 |

A quarter fewer calls saved the storage nodes a seventh, so most of their cost is not in calls. I had expected that to be the main gain, but the source's link nodes gained more.
Probably they compress less when they have fewer cores: 0.5% more bytes crossed. The target is out of reach by this means.

## Not run

Synthetic boots alone, live moves, a killed link node, and a repeat move with the earlier build. Release 0.5.0 ran once, until its guests were running. The storms were not followed to their end, so only their boots' reads were checked.
One chunk crossed twice, in one of the three held moves.
