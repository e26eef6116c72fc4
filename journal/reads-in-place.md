# Reads in place

## The problem

Every read on a storage node went to a thread that may block, and searched the index there, even if its chunk was in the page cache.
A cold scan also read each pack from the disk on all three owners, since each served a third of the chunks and the kernel read ahead over the rest.

## The design

- **A table of places.** The index's library has no read that refuses to wait. So each folder keeps the places of the 262,144 chunks that it
  last wrote or read, which are those that the kernel may have. With a place, `RWF_NOWAIT` reads on the connection's own thread.
- **A guard for stalls.** A miss under `RWF_NOWAIT` still queues its request, and a full queue would block. No such read is tried once the disk has had work and finished none for 20 ms.
- **All of a call's reads start at once,** and packs are opened with no read-ahead. A thread used to read 16 chunks in turn.
- **A client keeps to one owner for a chunk,** by a hash of its own, so that it finds the copy that it warmed. Different clients still spread a hot chunk.

`cachestat` would start no I/O, but it counts pages that are still being read, and a read of those waits. It was not built.

## Figures

fio read a 1 GiB disk, stored as 0.54 GB a copy, through a host with a 256 MiB cache from three nodes on ext4. The changes were switches in one build at
optimisation level 1, on a crowded machine. Four runs of each alternated. Trust the disk's bytes: the last run with the changes on was slow in every row.

| | All off | All on |
|---|--:|--:|
| Cold scan, MiB/s | 949, 878, 877, 830 | 1,191, 1,522, 1,513, 1,048 |
| Its MB from the disk | 1,524 to 1,540 | 612 to 643 |
| Cold 4 KiB reads at depth 16, thousands a second | 17, 25, 18, 18 | 18, 28, 27, 11 |
| Their MB from the disk in 3 s | 1,084 to 1,474 | 434 to 575 |
| Storage nodes' µs for a warm read at depth 16 | 100, 101, 104, 102 | 73, 81, 89, 112 |
| At depth 1 | 177, 191, 199, 207 | 148, 158, 155, 202 |

| One change alone, in one run | Its effect |
|---|---|
| Reads in place | A warm read took 88 µs against 102, and 171 against 207 at depth 1. The cold scan fell to 674 MiB/s |
| Starting a call's reads at once | The scan read 611 MB against 1,536, at 1,243 MiB/s against 830 |
| One owner for a chunk | Cold random reads took 653 MB from the disk against 1,160, at the same rate |
| No read-ahead | The scan read 641 MB, and was no faster. The other copies stay cold, which costs 623 MB of later reads unless clients keep to one owner |

A host now spends more on a read than the storage nodes do. These runs were not made beside Ceph, and the guard for stalls has no test on a stalled device.
