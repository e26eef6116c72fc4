# A restored site deleted a locked copy that had come and lost a chunk

**Found by** a tester (a model) that read [the fix for a project's lock](loss-restore-deletes-copy-that-came-under-projects-lock.md).

**How it showed.** A backup listed a copy as arriving. It came, one block rotted, and the site was restored. All of the snapshot was dropped, with its sound VMs.

**Cause.** One absent chunk counted as proof that the snapshot had never come.

**Fix.** A map whose top page has a seal of any age was whole once, so only the others are searched. The snapshot then stays, as a damaged one.

**Test.** The case of this name.

A collection cycle between the loss and the restore needed [another fix](loss-restore-deletes-locked-copy-that-lost-a-chunk-before-a-collection.md).
