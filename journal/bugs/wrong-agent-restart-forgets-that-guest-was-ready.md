# A restarted agent forgot that a guest was ready

**Found** by a tester (a model). `show` then said that the guest had not been ready in time, in 2 of 2 runs.

**Cause.** The finding was only in the agent's memory.

**Fix.** It is a mark in the launch's folder, which each boot clears, and a live move takes it along.

**Cost.** None.

**Test.** The case of this name.
