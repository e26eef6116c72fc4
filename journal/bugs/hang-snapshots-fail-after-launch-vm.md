# Snapshots failed for good after `launch --vm` overtook a stop

Found by the tester `moves`, a model. With the link cut, `launch --vm` took a flock from a stop that was still folding.
The stop's node restarted, and from then on every snapshot failed.

**Cause.** The other VMs were recorded as off, which meant folded, and only the overtaken job's memory knew that they
were not.

**Fix.** A cut folds the disks of every VM that has no host. See [unfolded writes](../unfolded-writes.md).

**Test.** The case of this name.

**Cost.** A cut of a flock with stopped VMs reads their disks' records once more.
