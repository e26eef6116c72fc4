# Waves that outlasted the interval never began a copy

**Found by** the tester of standby copies (a model). A flock made 25 snapshots, with no copy and no error.

**Cause.** No job could begin while a cut waited for its wave. If that copy needed a job and the next cut was always due, none ever did.

**Fix.** A copy waits only for the first wave after a job's copy, which is what lets a flock back into waves. Beginning the job in the wave's commit was not tried: that commit is shared, and jobs take places in their project's quota.

**Test.** The case of this name.
