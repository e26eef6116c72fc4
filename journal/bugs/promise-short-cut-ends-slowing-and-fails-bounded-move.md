# A short cut ended the slowing of busy guests, and so failed their move

Found by a tester, a model, in [a fix for cuts during rounds](promise-cut-link-counts-in-bounded-moves-round.md), which caused it. No release has it.
A guest wrote 1.4 MB/s over 8 Mbit/s, and the link was cut for 5 s in the third round.

**Cause.** After a cut the guests wrote at full speed until they had outrun the link again. That took two rounds, whose backlog outlasted the minute.

**Fix.** That change was undone.

The case of this name still failed 2 runs of 4 at a load of about 100. After nine rounds the minute of slowing was over, with 4.5 and 5.0 s forecast for a bound of 4.5.
Later, on a busier machine, both runs of its control failed too, so the cut is not shown to be the cause.
By the code, the cut uses up part of that minute and leaves a backlog, which shrinks by only a quarter in each round. A fix must leave the cut out of the minute, or slow the guests by as much as the measured rates call for.

**Fixed in 0.8.0** by [forecasts from rates](../forecasts.md).
