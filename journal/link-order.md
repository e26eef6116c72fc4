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

## The choice

Shortest first ends the usual job fifteen times sooner than equal shares. Alone it leaves a large job
with nothing for hours, and that job's guests with no bulk around their faults. Giving one piece in
eight to the job that has waited longest costs almost nothing and ends that.

I had expected the shared turn to help the worst job too. It does not: the large jobs end when the
night's bytes do, under every order but first come. An operator who needs one large flock early should
start it alone.

Each link node orders its own queue, by the bytes that the job's walk says are left. Large jobs are on
every node, so that is nearly the global order. A job of one task gets only its node's share.
