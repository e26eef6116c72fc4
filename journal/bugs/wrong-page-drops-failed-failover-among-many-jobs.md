# The page drops a failed failover among many jobs

A tester, a model, made 151 copies and then a failover that failed. The page said "0 failed".

**Cause.** The server ranked and counted only copies and moves, while the page drew whatever had a destination.

**Fix.** [Jobs of every kind are ranked and counted](../totals-of-jobs.md), and the page filters nothing.

**Test.** The case of this name.
