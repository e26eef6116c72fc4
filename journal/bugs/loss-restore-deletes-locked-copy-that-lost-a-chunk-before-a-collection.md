# A restored site deleted a locked copy that had lost a chunk before a collection

**Found by** a tester (a model) of [the earlier fix](loss-restore-deletes-locked-copy-that-came-and-lost-a-chunk.md), 3 times of 3.

**How it showed.** A backup listed a copy as arriving, under a project's lock. It came, one block rotted, two cycles ran, and the site was restored. The snapshot was dropped, with its sound VM.

**Cause.** A cycle that misses a chunk lets the seals expire. The site's data is then that of a copy which never ended, and a project's lock names no snapshot.

**Fix.** A locked snapshot that is found damaged gets a lock of its own, which ends with the project's. Nodes remember those by name, and a restore keeps whatever has one.
It goes by the lock clock alone, since a date from a wrong clock could lengthen it for good.

**Options that lost, unbuilt.** Keeping each such copy that has one whole disk would also keep copies that never came, as damage that nobody can delete. It would not help a flock of one disk.

**Cost.** One small write on each node for each flock with locked damage.

**What is left.** A copy whose top page was lost unnoticed was still dropped, until [receipts](../arrival-receipts.md).

**Test.** The case of this name.
