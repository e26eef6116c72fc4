# `stop --vm` of an arriving flock kept its lock until the link was back

Found by the tester `disks`, a model. With the link cut and one sector written in a missing block, `stop --vm` never
returned, and `launch` queued behind it.

**Cause.** Three commands each had a test for a job that has only folds left, and none knew of `stop --vm`.

**Fix.** There is one test, for every job that stops VMs. A later stop or launch takes the lock from such a job. See
[unfolded writes](../unfolded-writes.md).

**Test.** The case of this name.

**Cost.** The job that was overtaken ends as failed, although its VMs did stop.
