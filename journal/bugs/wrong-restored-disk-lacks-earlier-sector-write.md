# A restored disk had a later flushed write without an earlier one

Found by a tester, a model. A flock of one disk was arriving at the backup. After the restore `status` named no damage, and a snapshot held a state that no power cut could leave.

**Cause.** A fold leaves out a write to part of a block that is lost or yet to arrive, and keeps it in the journal. The restore took every root for a state that its disk had, also with the journal gone.

**Fix.** Each fold and fence records whether it left anything out. A restore marks such a flock as mixed, as it does one of several disks. Folds by 0.6.0 record nothing, so there any arriving disk that has been folded counts.

**Test.** The case of this name. Its control checks that a whole root is not marked.

**Cost.** A new field in the disk's record. Such a flock needs a `restore` even if its journal has survived.
