# A second restore unmarked a flock whose disks were of different instants

Found by a tester, a model. After a backup of the restored catalog was restored, the flock launched, with a write on one
disk and without an earlier one on the other.

**Cause.** Disks that equal the newest snapshot were taken to be of its instant. That snapshot was their own `salvaged-…`.
A node's late report of a pairing has a flock confirmed twice, and led to the same line.

**Fix.** A salvaged snapshot vouches for nothing. A flock that was being fenced at the backup is now marked too, so that
its disks are saved as `salvaged-…` and not as `fenced-…`.

**Test.** `cases/catalog/wrong-second-restore-unmarks-mixed-flock.py`.

**Cost.** None.
