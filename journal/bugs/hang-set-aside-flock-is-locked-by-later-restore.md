# A later catalog restore locked a flock that had been set aside

Found by a tester of the fixes, a model. A flock of two disks was set aside to wait for a node, and a backup of that time was restored. The node returned and `stop` worked. Every other command then said to `restore` a snapshot, and the flock had none.

**Cause.** The restore marks such disks as mixed. Only the job that confirms the flock saved them as `salvaged-…`, and it passes over disks that it cannot fold.

**Fix.** A `stop` that has folded a confirmed flock's mixed disks salvages them in the same way, in its last transaction. A flock that is already locked so needs one more `stop`.

**Test.** The case of this name.

**Cost.** One more snapshot. If it is deleted while the disks are still mixed, the next `stop` makes it again.
