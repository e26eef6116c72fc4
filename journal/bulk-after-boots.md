# Bulk waits for a large flock's boots

## The problem

A synthetic boot is a chain of 75 misses, and 100 for the unluckiest VM of 50. Bulk loads the storage nodes that each miss calls. It also claims chunks that a guest
then waits a second for. In the ten seconds of a boot it brings under a tenth of a 3 TB flock, so it spares the guests little.

## What was tried

| | Reads of one trip, mean ms | Reads of four trips or more, seconds in all | Running, s |
|---|--:|--:|--:|
| 8 VMs of 8 GB, 20 busy storage machines a site, 2.5 Gbit/s | 126 | 9.7 | 14.1 |
| The same with bulk held for 15 s | 108 | 1.0 | 10.9 |
| 3 TB on 673 machines, release 0.4.0 | 118, 118 | 77, 93 | 20.7, 20.8 |
| **The same with bulk held, and [shorter misses](one-call-a-miss.md#at-full-size)** | 103, 106 | 50, 41 | 18.0, 18.3 |

Each figure is one run. The two changes were not measured apart at full size.

## The choice

Bulk waits while about one miss a second crosses for each disk. It waits a second for each 250 GB of the flock, and 12 s at most. A flock of under 200 GB does not wait,
since bulk soon brings enough of it to end the misses. Real guests miss far less often than these, and would seldom hold bulk back.

**It is a trade.** At full size the link is nearly idle for 15 s, where release 0.4.0 had it two thirds full after about 12. So the copy ends some 6 s later than it could, and fill
counted from the request falls by 3 points or so. Those two figures are estimates. I chose the boots because running is what a move is for.

Other jobs' bulk is not held. With twenty moves at once the link would never be used, so on a busy night this gains little.
