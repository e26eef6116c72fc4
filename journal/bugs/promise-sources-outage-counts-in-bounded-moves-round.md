# An outage of its source during its rounds fails a move with `--max-pause`

Found by a tester, a model. As with [a cut link](promise-cut-link-counts-in-bounded-moves-round.md), but the source's only node is down for 12 s and then 60 s.
The move blames guests that have written 11 MiB. The flock stays at the source.

**Cause.** While the job has no runner, `round_began` and `Slowed::since` run on by the wall clock.

**Why it stays.** No fix was tried, for lack of time. The one for a cut link, which was undone, did not cover this.

**Test.** The case of this name.

**Fixed in 0.8.0** by [forecasts from rates](../forecasts.md).
