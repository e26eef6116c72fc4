# Queues that the pacer cannot see

## The problem

The link of [the test clusters](six-hundred-machines.md) queues each sender's packets apart, as a fair-queueing router does. The pacer probes
from the first link node, which [carries no bulk](large-misses.md#quiet-link-nodes). So it saw a queue under 1 ms while the bulk nodes' round trips
were 90 to 180 ms. Its rate and window grew without limit, to 3 GB at full size. TCP then paced the link by losing packets. Most connections had a window of
7 to 17 packets of 60 kB, and up to 3.5 MB that had not been sent.

[The check of each pair](slow-pairs.md) did not help, since it compares the busy pairs with each other and all were alike.

A piece then takes about 900 ms from its request to its reply. It is already coded for most of that, so a guest that wants one of its chunks cannot overtake it.

## What was tried

Both patches apply to `cbfae10`. The flock is 12 VMs of 60 GB on a missing base, at 2.5 Gbit/s between 8 link nodes a site. One run each.

| | MB/s, of 312 | A piece's trip, ms | Slowest boot read, ms | Running, s |
|---|--:|--:|--:|--:|
| As it is | 302 over the whole copy | 887 | 1,415 and 1,257 | 15.2 and 14.3 |
| `hidden-queues/own-round-trip.patch`: the pacer's own pair joins the comparison, so each busy pair holds itself back | 301 over 30 s, against 310 | 540 | 2,109 | 15.8 |
| `hidden-queues/hidden-queue.patch`: the least of the busy pairs' delays, less 10 ms, counts as the link's queue | 283 over the whole copy | 658 | 529 | 14.4 |

## Not adopted

Neither emptied the sockets, both cost fill, and no boot ended sooner. The signal reaches the pacer through another node and a filter, so it is probably
too late to steer by. The second run also counted 39 chunks as sent again, probably claims left by a move that had been cancelled before it.

That choice was made where TCP filled the link regardless. At full size it did not: the copy carried 700 to 1,080 MB/s of 1,250, with the source's
processors under half busy. Whether these losses are the cause was not tested. The next try should measure the bytes that stand in the source's sockets, and
count them as waiting at the gate.

At full size the losses [were not the cause](spare-link-nodes.md#wrong-guesses). A bound on each pair's credit by its own rate halved what stands in the sockets.
