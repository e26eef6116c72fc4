# A disk made from a collected snapshot blocked `restore`

**Cause.** Only disks in the backup itself were excused from waiting for a given-up node.

**Fix.** So is one that is made while a restored site has damage, until it is found whole. [Proof of absence](../proof-of-absence.md) has the design.

**Test.** `cases/storage/hang-disk-made-from-collected-snapshot-blocks-restore.py`.
