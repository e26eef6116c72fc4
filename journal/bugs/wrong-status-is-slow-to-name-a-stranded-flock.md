# After a forced unpairing, `status` was slow to name a stranded flock

`site unpair --force` named the flocks that were still arriving, and `status` straight afterwards did not.

**Cause.** `status` went by the stall that a job reports once a fetch has failed, or by a guest's read that had waited. It also
named only the job's own flock, and not its clones.

**Fix.** It reads the same records as `unpair`: a job whose source is not paired, and every flock that depends on that job.

**Test.** The case of this name.
