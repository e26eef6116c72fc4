# What a small write costs, and writing it on the thread that received it

## The problem

Guests' writes cost 124 processor seconds a GB at a quarter of the target's size, of a budget of 150 that must cover protection too. One machine shows the same figure, 124, at a load of 14:

```text
TOKIO_WORKER_THREADS=4 flockshift bench estate --flocks 10 --writes 1000 --nodes 12 --hosts 4 --base 1MiB --boot-requests 8 --minute 30s wait wait
```

That is 2 ms and 4.2 calls for a write of 16 KiB. All runs here had the developers' profile and their data in memory, so syncs cost nothing. **Neither design below is applied.**

| `perf`, % of each kind's time | Storage nodes | Hosts |
|---|--:|--:|
| Outside the kernel | 45 | 46 |
| `sendto`, which includes waking the receiver | 14 | 20 |
| `futex` | 16 | 7 |
| `epoll_wait` | 10 | 9 |
| Writing and reading files | 8 | |
| Page faults | 0.5 | 7 |

No function outside the kernel has over 4%. A call is dear because it wakes a sleeping thread with cold caches: when 16 disks write without a rest, the nodes take 100 to 130 µs for a write of 4 KiB, and for a lone one 440 to 580.

## The desk

[The patch](desk/desk.patch) is the safe form of appending in place that [a node's threads](threads.md#small-requests) left open. A connection that brings an append moves, with its socket, to a second runtime.
There one handler at a time may write in place. A `timerfd` that it sets first rouses another thread if that takes 10 ms, and slow writes send the next ones to the crew. Pings never come there.

The node's own runtime would not do: tasks that have yielded stay with their worker while it is blocked, and one of them could be the catalog's.

Its own test, 35 cases about journals and stalled disks, and a minute of the checker passed. Both builds ran at the same time, the estate at a raised priority.

| The estate, in windows of 15 s | Without, at a load of 110 | With | Without, at 200 | With |
|---|--:|--:|--:|--:|
| Processor seconds of the other nodes, of which about 4 are for being idle | 15.6, 15.3, 14.8 | 14.9, 14.3, 14.0 | 13.5, 13.8, 15.7 | 12.2, 13.1, 15.7 |
| Of the hosts | 10.5, 9.9, 10.0 | 10.7, 10.3, 9.9 | 8.6, 9.3, 10.4 | 8.3, 8.9, 10.8 |
| A typical write, ms | 9, 6, 5 | 8, 5, 4 | 262, 371, 9 | 58, 53, 10 |
| The slowest 1%, ms | 194, 126, 101 | 355, 299, 110 | 2,008, 2,966, 882 | 1,143, 882, 921 |

| fio at depth 1 on three nodes, in runs of 3 s | Without, at a load of 180 and a raised priority | With | Without, at 250 | With |
|---|--:|--:|--:|--:|
| Lone 4 KiB writes a second | 1,129, 941, 1,083 | 1,795, 1,649, 2,005 | 424, 350, 704 | 306, 970, 697 |
| The typical one, µs | 412, 424, 424 | 367, 346, 350 | 840, 1,237, 561 | 1,499, 485, 489 |
| The nodes' voluntary context switches for each | 7.3, 6.9, 6.9 | 3.5, 3.3, 3.3 | 7.8, 7.5, 7.5 | 4.8, 3.6, 3.8 |
| Their processor µs | 487, 506, 440 | 303, 293, 253 | 566, 580, 435 | 707, 357, 387 |
| Writes with a flush, a second | 733, 762, 932 | 844, 886, 1,085 | 332, 338, 201 | 376, 333, 244 |
| The nodes' switches for each | 16.3, 16.1, 16.5 | 9.8, 9.7, 9.1 | 16.6, 16.3, 17.0 | 10.5, 11.1, 11.1 |

**It halves the nodes' switches, and at best gives lone writes 1.7 times the rate. But it saves the estate's nodes only 5%, which is under 3% of the whole.** From the profile I had expected a quarter.
At a load of 300, where threads never sleep, the estate gained nothing, and nor did streams. The slowest 1% were worse in one run and better in the other.

For the main job that does not pay for a second runtime, with up to five more threads on each node. For lone writes it may. Apply it if an idle machine with real disks confirms their gain, and after all of CI has run with it.

The patch also wakes a host once a second for all its journals, in place of twice for each. The hosts' row shows no gain from that.

## Sharing calls between a host's journals

At a quarter of the size a host sends 780 appends a second to 75 nodes, which is one to each every 100 ms. So there is nothing to share, unless a host keeps its journals on a few nodes. Even on three, its writes are 4 ms apart.
[A trial](desk/convoys.patch) on top of the desk does that, and sends the appends that are waiting for a node in one call. It has no tests, shares no syncs beyond the flush log's, and lets one stalled file hold up a host's other disks.

It compiles, and **was not measured**. By those rates it can share a call between two writes only if the first waits about 4 ms, or if the node is so full that a call takes that long.

## Streams

Nothing was changed. In 3 s of 16 streams a MiB took 13 ms on the nodes and 12 on the host. A third of the nodes' time and a sixth of the host's went to clearing new pages, which is slow in this VM.
Renaming a segment's folded parts and writing over them would spare the nodes that, and was not tried.
