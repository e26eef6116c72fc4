# A restored site deleted a copy that had come under a project's lock

**Found by** a model that read [the fix for a snapshot's own lock](loss-restore-deletes-locked-copy-that-was-arriving-in-backup.md).

**How it showed.** A backup listed a copy as arriving. It came, and the sites were unpaired. After the restore its job ended, and dropped it.

**Cause.** A project's lock names no snapshots, and covered only those listed as whole.

**Fix.** A restore marks each arriving snapshot, and the project's lock covers a marked one. Its job stays open until it has looked for the data, and takes the mark off if a chunk is proven absent.
A move's or a copy's latest passing snapshot is treated alike, since it may have been the one that stayed.

**Options that lost, unbuilt.** Keeping every marked snapshot would list one that never came as whole: a promotion could choose it, and its missing map would stop collection until the lock ended.
Recording each arrival in the nodes' folders would add a sync on every node to every copy.

**Test.** The case of this name, which has one copy that came and one that did not, and `loss-restore-deletes-move-that-came-under-projects-lock`.

**Cost.** One walk of the indexes for each such snapshot. Until every storage node has answered, the job stays open and `rm` is refused.
