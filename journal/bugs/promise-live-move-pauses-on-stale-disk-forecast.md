# `move --live --when complete` paused guests on an old forecast, and failed

Found by a tester, a model, with no fault. The guest wrote steadily to its disk and memory, at half of the link's rate in all. It was paused for the whole bound, and then ran on at the source.

**Cause.** The last pass of memory took 15 s, in which no disk write crossed. The pause followed all the same.

**Fix.** After a pass that takes longer than the bound and 2 s, the disks get more rounds. That stops once the passes no longer shrink, or the guests' writes are being slowed.

**What is left.** The case passed 3 runs of 3, but failed a second tester's one run on a busy machine. The extra rounds levelled at 1.7 s where 1.5 s may be, and the move gave up.
A move whose passes do not shrink, or whose guests are slowed, can still be paused in vain.

**Tests.** `a_long_pass_of_memory_earns_the_disks_more_rounds`, and the case of this name.

**Cost.** Such a move takes longer, also if its disks were idle.

**Fixed in 0.8.0** by [forecasts from rates](../forecasts.md).
