# The order of bulk among jobs

## The problem

Twenty jobs share the link. Nine in ten are repeat moves of about 3%, and the rest are ten times
larger. A moved flock depends on its source until its job ends, so the time to the end is time at risk.

## What was tried

`link-order/order.py` plays 200 such jobs, 20 at a time, through 10 Gbit/s, as a fluid. This is a
model, not the system. Minutes from a job's start to its end, averaged over 20 nights:

| Order | Median | Mean | Worst | Longest with nothing received |
|---|--:|--:|--:|--:|
| First come, first served | 21.1 | 22.0 | 45 | 44 |
| Equal shares | 10.6 | 19.9 | 194 | 0 |
| Shortest first | 0.6 | 15.3 | 205 | 190 |
| **Shortest first, one piece in 8 shared** | 0.7 | 16.0 | 206 | 0 |
| Shortest first, one in 2 shared | 3.1 | 18.1 | 204 | 0 |

Three of them were then built. `link-order/other-orders.patch` applies to `10010e6`, and `ORDER=1` or `2`
picks a loser. The set `order` of `bench/moves.sh` requests 30 flocks of 3 to 9 VMs over 50 Mbit/s, 20 at a
time, and three of them are first moves. Seconds from the request, one run each, on six busy cores, with the
patch on a commit shortly before that one:

| Order | Job's end: median | Mean | Worst | Running: median | Worst | Boot miss p99, trips |
|---|--:|--:|--:|--:|--:|--:|
| First come, first served | 13.8 | 12.9 | 17.8 | 1.8 | 4.3 | 12.0 |
| Equal shares | 14.7 | 14.8 | 19.6 | 2.2 | 4.3 | 2.9 |
| **Shortest first, one piece in 8 shared** | 11.7 | 11.6 | 18.8 | 2.2 | 3.9 | 2.4 |

The model's winner wins, by a fifth and not fifteen times. These jobs would take under a second alone, so
fixed costs count, and what goes ahead of any job's sweep, such as the data around a fault, is a large share
of a 32 MB disk. The model is the better guide to a real night, but has not been confirmed at that size.

Boot sets had no order worth the name. Each link node broke ties by a random number of its own, so eight
moves at once all finished near the end: running after 7.1 s at the median and 8.0 s at worst. With the
least boot set left going first on every node, it is 6.1 and 7.7 s.

## The choice

In the model, shortest first ends the usual job fifteen times sooner than equal shares. Alone it leaves a large job
with nothing for hours, and that job's guests with no bulk around their faults. Giving one piece in
eight to the job that has waited longest costs almost nothing and ends that.

I had expected the shared turn to help the worst job too. It does not: the large jobs end when the
night's bytes do, under every order but first come. An operator who needs one large flock early should
start it alone.

Each link node orders its own queue, by the bytes that the job's walk says are left. Large jobs are on
every node, so that is nearly the global order. A job of one task gets only its node's share.
