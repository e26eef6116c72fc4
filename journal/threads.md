# A node's threads

## The problem

Two sites of 300 storage nodes used up one machine's 32,768 thread ids. Tokio gives a blocking job a new thread unless one is idle. On a busy processor
the threads that it has woken have yet to run, so each job of a burst gets its own, up to 512. It wakes idle ones in turn, so a trickle of work keeps them all.
Semaphores allowed a storage node 420, and repair and collection had no bound: every other node delivers its marks at once.

## Options

| Option | Result |
|---|---|
| A lower limit for the whole pool | Not built. A stalled disk would take the threads of the node's other work |
| Limits that follow the number of cores | Not built. These threads wait for disks, and a small machine needs as deep a queue as a large one |
| **Call one thread at a time** (`rpc::Crew`) | Below |

A crew calls the next thread only once the last has begun and jobs are still waiting. While cores are short, the first thread has emptied the queue by then.
While the disk is slow, the crew grows to its bound, about one wake-up at a time.

| Work on a storage node | Bound before | Now |
|---|--:|--:|
| Journal appends | 64 | 8 |
| Syncs of segments' files | 192 | 64 |
| Other journal requests | 64 | 16 |
| Guests' reads, guests' changes, bulk changes | 32 each | 32 each |
| Bulk reads | 4 | 4 |
| Repair and comparisons | none | 16 |
| Taking in marks | none | 1 |

Bulk work that makes way for guests has as many again, at a low priority. A host's folds still take a thread for each piece that they cut.

## Gain

Two sites of 30 storage nodes and 4 hosts, with 100 disks written for 12 s, and then a snapshot, a copy and `gc`. The two builds ran at the same time.

| Load on 32 cores | Most threads in all, before | After | Seconds for the copy, before | After |
|--:|--:|--:|--:|--:|
| 330 | 1,831 | 1,425 | 71 | 78 |
| 224 | 2,093 | 1,440 | 44 | 43 |
| 200 | 2,085 | 1,548 | 17 | 19 |

In runs that were made in turn, the median node that only stores had 23 to 29 threads before, and 15 to 19 after.

Two sites of 300 were tried at a load of 300 to 400, and given up after four minutes of forming. Their first 507 processes had 6,020 threads.

## Small requests

An append's reply now leaves from the thread that wrote it, and no task waits for a turn. Three runs of 3 s, both builds at once, with data in memory at a load of 100 to 140.
The later build also has [pacing](pacing-writers.md) and skips a copy of each append.

| On the host and three nodes | Before | After |
|---|--:|--:|
| Context switches for a lone 4 KiB write | 21.2, 21.3, 21.2 | 14.7, 14.2, 16.2 |
| Processor µs, with the client's | 1,008, 1,085, 1,059 | 943, 929, 975 |
| Context switches with a flush | 33.8, 34.8, 34.3 | 31.1, 32.3, 32.0 |
| Processor µs | 1,497, 1,544, 1,532 | 1,553, 1,585, 1,514 |

The target of 120 µs for a lone write is not met, and could not be timed on that machine. A model's prototype appended on the connection's own task, and
was 1.49 times as fast as 0.9.0, but a stalled disk would stop the node's pings. Of two safe forms of that, a mix [was built and gained little](desk.md):

- Move a journal's connection to a thread of its own after its first append. Its socket would have to change runtimes.
- Let one worker at a time append in place, and have a watchdog wake another if that takes 10 ms. Tokio does not promise that the other then polls the sockets.

## A wrong turn

Run in turn, the copy took two to three times as long with crews, three times running. The guess was that a few threads of low priority get less of a busy
machine than many. The next pair was the other way round, and the pairs above show that it was the machine's load. Those threads do starve, with or without crews:
they waited 120 to 190 s in all, to run for one.

A bound on a host's fold threads is in [a patch](threads-fold-bound.patch). The disks' tests pass with it, and it is not applied. Without it, a host that took 16 streams at a load of 240
had 49 threads, against 18 at rest, so there is little to bound. With it, the last fold of a paused guest would queue behind every other cut's pieces. The patch itself was not timed.
