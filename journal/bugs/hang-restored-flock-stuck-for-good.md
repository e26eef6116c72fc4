# A restored flock whose root had been collected was stuck for good

Found by the tester `operator`, a model. The backup's root of a running disk had been collected. After the restore, the
job that confirms the flock stalled for ever, and every way out was refused.

**Cause.** The fold onto the missing root counted as a passing fault, so the job kept the flock's lock.

**Fix.** A fence that meets a missing chunk fails for good, and the job ends. `restore`, `promote` and `rm` all work on
a flock that has only folds left, also under a job that cannot finish. See [unfolded writes](../unfolded-writes.md).

**Test.** The case of this name.

**Cost.** The `salvaged-…` snapshot is damaged too, and collection fails until it is removed.
