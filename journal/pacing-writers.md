# Pacing writers

## The problem

In 0.9.0 a minute of random writes beside collection had writes of 0.5 to 1.6 s, with no fault. A model's traces put each in the wait for the disk's budget.
Its 64 MiB came back only when a whole fold ended, so at 100 MB/s a fold had under half a second before every writer stopped. Two things made folds that late:

- Nodes freed a pack or a segment of 256 MiB at once, and the device's discards held up syncs for up to 355 ms.
- All of a disk's patches ripen together, and one fold pushed them into 273 leaves, which took 536 ms.

## How it was measured

Figures marked *prototype* are a model's, from switches on 0.9.0 on eight quiet cores. The rest are from the code that ships, with temporary switches,
on 32 cores at a load of 100 to 150 from other work. Builds that are compared in one table ran at the same time, with their data in memory, unless it says otherwise.

## Slowing down before the end

| Option | Result |
|---|---|
| Each write waits 4 ms or more in the last 16 MiB (*prototype*) | Slowest write 63 and 134 ms, from 507 to 855. But the rate follows the writes' size and depth, so streams still met the end. 16 streams' slowest went from 1,283 to 1,651 ms |
| **A rate in bytes, from what is left** | Below |

From 40 MiB on, a disk's writes are let in one by one, at a rate that starts unlimited and ends at what would make the rest last 0.5 s. It never falls
under 2 MiB/s, or a full site would never be reported.

One disk took 64 KiB writes at depth 4, about 55 MiB/s, and its site's only voter was paused for 1 s. The slowest write of four rounds, in ms:

| Without | With |
|--:|--:|
| 264, 610, 26, 26 | 39, 52, 33, 22 |

In the last two rounds the budget seems not to have run out.

## One budget for the host

| Option | Result |
|---|---|
| One semaphore for all of a host's disks | Not built. A few disks whose folds wait for the link would stop all the others. So would 40 quiet disks, each with 15 MiB that are not due |
| **The disks that are folding share 256 MiB, which sets when each folds and is slowed** | Below |

16 disks took streams at depth 8. The slowest write of three runs, in ms, and the median rate:

| | No pacing | Each disk by itself | With shares |
|---|--:|--:|--:|
| For 14 s | 4,228, 10,320, 2,102 | 3,287, 3,855, 6,198 | 3,731, 4,214, 1,938 |
| MiB/s | 127 | 119 | 131 |
| 64 MiB each | 5,007, 1,418, 1,654 | 5,503, 1,799, 1,395 | 2,566, 4,639, 1,863 |

The cores were so short that the median write took 0.4 to 1.3 s, so **these runs show no gain from shares,** only that the rate is no worse. The reason to keep
them is the *prototype*'s run with 8 MiB for each of 16 disks: 480 MiB/s and 603 ms, from 418 and 1,651.

The 4,639 ms showed a flaw. Far beyond a small share the rate fell to a tenth of the plain one, with budget to spare. It now falls to half at most. The table is from before that change.

## By the site's free room

Faster writers make garbage faster, and resting during compaction gave a guest `ENOSPC` (*prototype*). So compaction is not slowed.

| Option | Result |
|---|---|
| Hosts ask for the site's room | Not built. A host does not know how many others write |
| Slow down whenever room is short | Not built. A site that is truly filling up would crawl, and not say so |
| **A node that is short of room, and has lately freed some, slows the bulk writes that it takes** | Below. Folds then take longer, and the pacing above passes that on |

One disk of 256 MiB took random writes of 128 KiB at depth 16 for 50 s, with `gc` every 5 s. One run each:

| Capacity of each of three nodes | Without | With |
|--:|---|---|
| 1,500 MiB | 98 MiB/s, slowest 112 ms | 97 MiB/s, 99 ms |
| 1,100 MiB | 94 MiB/s, 94 ms | 76 MiB/s, 314 ms |
| 900 MiB | `ENOSPC` after 43 s | 70 MiB/s, 462 ms |
| 700 MiB | `ENOSPC` after 12 s | 63 MiB/s, 1,037 ms |

The second row is the price: it slows a site that would just have got by. It does not help where cycles are minutes apart.

## Keeping folds short

A deleted file is now freed 8 MiB at a time, with rests, unless room is short. A fold in the background pushes down at most half as many changes again as it adds, or 6,144.

Random writes of 4 KiB at depth 64 for 15 s beside `gc`, on the disk, one run each in turn:

| Only | A second | p99.9, ms | Slowest, ms | Slowest in 40 s (*prototype*) |
|---|--:|--:|--:|--:|
| None | 9,300 | 56 | 63 | 507 to 855 |
| Pacing | 11,600 | 26 | 49 | 63, 134 |
| Fewer pushes | 11,700 | 29 | 52 | 374 |
| Gradual freeing | 11,400 | 25 | 29 | 245 |
| All, with [unsynced streams](unsynced-streams.md) | 12,400 | 24 | 29 | 78 |

At a third of a quiet machine's rate no fold was late, so the middle columns show only that nothing got worse.
