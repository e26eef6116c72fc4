# Guests' disks beside Ceph

The aim was twice Ceph RBD in every row of `bench/io-vs-ceph.py`. **That is not shown.** No run was made on a quiet machine, and none of
Ceph to the end. Only the target for disk bytes, which load does not change, is known to be met. Moves were not compared with `rbd export-diff`.

## What was measured

One run each, on ext4 with a 2 GiB disk, while other work kept 32 cores at a load of 80 to 170. Rates on that machine vary severalfold.
"After" has the [flush log](flush-log.md), [large writes](large-writes.md) and the changes below but for repolling.

| Row | A second, before | After | p99.9 in ms, before | After |
|---|--:|--:|--:|--:|
| 16 disks, write and flush | 1,862 | 2,617 | 321 | 66 |
| Write and flush | 328 | 1,632 | 20 | 6.1 |
| The same through QEMU | 145 | 1,553 | | |
| Scattered writes through QEMU | 6,029 | 18,797 | | |
| Sequential write, depth 8 | 158 | 388 | 287 | 61 |
| Sequential write, depth 1 | 213 | 187 | 52 | 38 |
| Sustained random writes, with `gc` | 15,781 | 12,603 | 79 | 29 |
| Random read, nodes cold | 16,513 | 9,279 | 9.8 | 12 |
| Sequential read, nodes cold | 642 | 850 | 61 | 40 |

Reads had no change of their own, beyond fewer wake-ups.

## Pauses

| Cause | Change |
|---|---|
| Every 256 MiB, writes stopped while a segment was made, synced and listed | The next segment is fed beside the old one until it is listed. The model finds a loss if either is not synced first |
| Each fold merged the boot profile under a lock that every request takes | It is merged outside the lock, and in the background at most every 30 s |
| A frozen node was waited for for a second | It is pinged after 50 ms, and left after 200 more. One that answers the ping is only slow, and keeps its second |
| The device: a bare loop of syncs stalled for 305 ms while 768 MiB were written beside it | Fewer bytes and syncs |

The earlier pauses of about 300 ms match the last row, though no trace ties them to it. Deleting files was the first suspect, but unlinking
768 MiB stalled that loop for only 39 ms. The pauses of 1.6 s did not recur in these runs, but [did later](#the-targets-on-an-idle-machine), and stay unexplained. These changes were not measured apart.

## Failed nodes

The slowest request in ms, at depth 64, as each of three nodes was struck in turn.

| | Before | After |
|---|--:|--:|
| Killed | 115, 145, 101 | 88, 96, 104 |
| Paused | 1,449, 1,037, 3,953 | 1,579, 284, 1,376 |

The bound of 0.5 s is missed for two paused nodes. Most likely each led the catalog, which was not checked: leaving a node takes a commit, and an
election begins only after 0.5 to 0.8 s. New segments now avoid the leader where there is a choice, which a site of three has not.

Going on with two nodes and no commit was rejected. Recovery trusts any one copy whose node has not restarted, and the node that was left would not know.

## Wake-ups

Context switches on the host and three nodes for each lone request, over 2,000.

| | Before | Requests polled on the connection's task | And repolling |
|---|--:|--:|--:|
| Random read | 7.6 | 7.7 | 6.4 |
| Write | 12.4 | 11.6 | 9.5 |

The wrong guess was that a task for each request caused the wake-ups. `FuturesUnordered` wakes its own task after polling all its members, and
Tokio then rouses another thread. `repolling` absorbs that.

## The targets, on an idle machine

Medians of three runs in turn with Ceph, at e2cdfec9. [The table](figures-0.8.0.md#guests-disks-beside-ceph) has every row.

| Measure | Target | Measured | |
|---|--:|--:|---|
| Rows at twice Ceph's rate | 20 | 10 | Missed |
| 16 disks, write and flush, over Ceph | 3 | 1.7 | Missed |
| One disk, write and flush | 5 | 3.1 | Missed |
| Sequential write | 2 | 1.8 | Missed |
| Sequential read, nodes cold | 2 | 1.1 | Missed |
| Random read, nodes cold | 2 | 1.0 | Missed |
| p99.9 of sustained random writes, over Ceph's | 0.5 | 0.9 | Missed |
| p99.9 of 16 disks' write and flush | 0.5 | 1.7 | Missed |
| Disk bytes for each byte of a sequential write | 2 | 1.7 | Met |

The slowest of the sustained writes took 1,409, 885 and 1,617 ms. No row of random writes that lasts 4 s, with no `gc` beside it, had one over 61 ms.
Cold random reads were 1.5 times Ceph's in one run before this work, on another machine. The two builds have not been timed in turn, so that may be a regression.
In Ceph's turns the VM's processors waited 8, 21 and 62 s in all for their host's, of about 1,630 s used, and in Flockshift's under 1 s.

## Not tried

- No syncs unasked. They are 3 of the 5 to 6 disk bytes of a random write, but bound a failover's backlog and a first flush.
- Reading further than 8 MiB ahead of a scan.
- Taking folds off the threads that serve requests. 97 polls of one fold task took over 3 ms, on the busy machine.
