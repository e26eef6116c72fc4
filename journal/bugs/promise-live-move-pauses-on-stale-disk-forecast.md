# `move --live --when complete` paused guests on an old forecast, and failed

Found by a tester, a model, with no fault. The guest wrote steadily to its disk and memory, at half of the link's rate in all. It was paused for the whole bound, and then ran on at the source.

**Cause.** The last pass of memory took 15 s, in which no disk write crossed. The pause followed all the same.

**Fix.** After a pass that takes longer than the bound and 2 s, the disks get more rounds. That stops once the passes no longer shrink, or the guests' writes are being slowed.

**Test.** The case of this name.

**Cost.** Such a move takes longer, also if its disks were idle. A move whose passes do not shrink can still be paused in vain.
