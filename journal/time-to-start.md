# From the request to the first VM's start

At [full size](scale-0.6.0.md) a move started its first VM 1.9 to 4.0 s after the request, and 2.3 s even with only 82 MB to send. The floor is a cut and three trips of 80 ms.
I expected the cause to be the 30 or so catalog transactions that a move makes one after another, or its polls. It was neither.

## The trace

`FLOCKSHIFT_LOG=info,flock=trace,link::walk=debug` logs each of a job's transactions with its time. Merged over the link nodes of both sites, on separate machines, it gave these seconds.

| Step | First move, bases held | Repeat move | First move, now |
|---|--:|--:|--:|
| Link nodes a site, and their cores | 1 of 2 | 1 of 2 | 3 of 4 |
| Lock and cut | 0.04 | 0.04 | 0.13 |
| The offer crosses | 0.06 | 0.07 | 0.08 |
| **The destination finds that it has room** | **0.90** | **0.99** | 0.13 |
| It reads the boot profiles, beside that | 0.20 | 0.22 | 0.21 |
| Its answer crosses | 0.04 | 0.03 | 0.08 |
| Stop and fold | 0.55 | 0.05 | 0.13 |
| The hand-over crosses | 0.12 | 0.07 | 0.07 |
| Assign, attach and run the hook | 0.10 | 0.06 | 0.07 |

A transaction took 2 to 20 ms. The stop of 0.55 s was on a link node of two cores that was also the only voter, while it coded boot sets. With three voters of four cores it did not recur.

## Room

A site with less room than the flock's whole size sampled the maps to learn what it lacked. That is a round trip and a look-up for each of three levels, and then one for the chunks.
The full-size sites were short in that way, so their moves paid it. A site with ample room never did.

| Design | Outcome |
|---|---|
| Stop the guests while measuring | Not built. A move must fail before it stops anything |
| The source puts a figure in every offer | Not built. It saves one trip in a full site, and costs every move hundreds of reads |
| **A destination that seems short asks the source** | The source samples its own maps: what each disk adds to its basis, with clones sampled in the same places so that their base counts once. One round trip, which ends before the profiles are read |

The destination still takes its own sample if that figure does not fit. Neither sample is exact: with 50 disks each has ten leaves read, which can miss a small region that differs in every clone.

## An earlier start is not an earlier boot

Thirteen Debian VMs of 10 GB, on 35 machines at 2.5 Gbit/s, one run each:

| Seconds | Started | Running |
|---|--:|--:|
| Bases held, before and after | 1.56, 0.90 | 2.96, 2.66 |
| Bases missing, before and after | 2.10, 0.92 | 4.26, 5.11 |

The boot set crosses meanwhile either way, and was here 1.6 to 2.0 s after the offer. It is four steps in turn, from the top page to the chunks, and each is a look-up, a claim, a request of 225 ms and a store.
After it a boot makes about eleven reads that its profile lacks, one after another. Each takes 100 ms on a quiet link, and took 120 to 440 ms beside bulk in the run of 5.11 s. A flock this small does not [hold its bulk back](bulk-after-boots.md).
[The quarter-size runs](scale-quarter.md) repeat the comparison with large disks.

So I left the transactions alone. Joining the first three would save about 20 ms.

## Two faults found on the way

- **`launch --as` of a flock that ran while it arrived** cut it, and then waited for the snapshot's commit, which waits for the rest of the flock: 46 s at full size. A clone needs only the cut, and now starts from it.
- **A guest's flush hung for good,** on one disk of four in the first run with real writes. Reads and writes of that disk still worked, and a write from another client freed the flush.
  A fold had passed writes whose append had not yet returned. The append returned, and then the sync failed on a lagging node. With everything received and folded the writer made no new segment, so nothing ever synced.
  What is both received and folded now counts as synced, whichever came first.
