# A drain blamed the guests for a slow catalog

Found through the case `wrong-drain-succeeds-with-guest-lost`, whose [set-up failed on a busy machine](../rare-test-failures-of-jobs.md). While each sync of the catalog took 0.5 s, a drain of a guest that wrote
a little to its disk slowed it by half, failed, and advised draining "when the guests write less".

**Cause.** Every round of memory waited for a fold of the disks, which takes two catalog writes however little it stores. No round could then fit in the second that a drain plans for, and a drain has no option to allow more.

**Fix.** After its first round, a drain folds only the disks that have 4 MiB or more to store. A smaller fold would hardly shorten the pause, which folds again and [gives that 2 s at most](promise-drain-pauses-arriving-guest-past-its-bound.md).
A move between sites still counts every fold, since its operator has asked for a bound.

**Not taken.** Pausing on any forecast under 6 s, which would also pause guests whose memory outruns the network.

**Cost.** With a slow catalog, a drain that used to fail without a pause now pauses its guests for longer than the planned second. The pause's fold may have up to 4 MiB more of each disk to store.

**Test.** The case of this name.
