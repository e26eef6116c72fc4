# A backup's disk dropped a write although a given-up node had its block

Found by the model that fixed [the same loss for newer disks](loss-restored-site-drops-write-though-given-up-node-has-block.md). `salvaged-…` lacked a write that was flushed before the backup.

**Cause.** A chunk that was collected since the backup looks just like one that only a given-up node has, and both counted as lost.

**Fix.** `restore` and `promote` need not tell them apart. The fence of such a disk fails at once, and they save `salvaged-…` as before. They then keep
the disks with their journals as a flock `NAME-aside-…`, which `stop` folds if the node brings the chunk back.

| Option, weighed and not built | Why not |
|---|---|
| Forget given-up nodes for the backup's disks alone | It leaves this very loss |
| Take a missing top page for collection | That page too may be on the node alone, and a sweep can be partial |
| Ask the other owners whether their last marks have the chunk | A node that has gained the partition has no marks for it |

**Test.** The case of this name.

**Cost.** If the data was in fact collected, there is a damaged flock to `rm` besides the snapshot. It can leave the project over its quota.
