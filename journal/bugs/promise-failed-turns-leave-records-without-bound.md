# Failed turns left records without bound

**Found by** the tester of overload (a model). With a host down, 200 schedules left 67,000 jobs in seven minutes.

**Cause.** Only jobs that went well had a bound.

**Fix.** A flock keeps its last ten failed snapshots and its last ten failed copies. The bound is for each flock, so one that fails often erases no other's record.

**Cost.** Earlier failures are no longer listed for a week.

**Test.** The case of this name.
