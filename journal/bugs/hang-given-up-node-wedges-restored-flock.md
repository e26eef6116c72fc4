# After a catalog restore, a given-up node kept a flock from being restored

Found by a tester of the fixes, a model. [Remembering given-up nodes](../given-up-nodes.md) caused it. `restore` was unavailable until `node remove --force`.

**Cause.** The backup's root of a running flock has usually been collected. With an absentee that counted as out of reach, so no fence called it lost.

**Tried, and undone.** Forgetting absentees until the first `gc`. That [dropped writes](loss-restored-site-drops-write-though-given-up-node-has-block.md).

**Fix.** `restore` [sets such disks aside](loss-backups-disk-drops-write-though-given-up-node-has-block.md).

**Test.** The case of this name.
