# A restored site deleted a locked copy that was arriving in the backup

**Found by** a tester (a model) of restores. The sites had been unpaired since, so the restored job ended and dropped its snapshot.

**Cause.** Locks passed over every snapshot that was listed as arriving.

**Fix.** A snapshot's own lock holds however it is listed, since only one that has come can get one. A job that ends leaves such a snapshot as an ordinary one, which the survey after the restore checks like the rest.

**Test.** The case of this name.

A project's lock needed [a fix of its own](loss-restore-deletes-copy-that-came-under-projects-lock.md).
