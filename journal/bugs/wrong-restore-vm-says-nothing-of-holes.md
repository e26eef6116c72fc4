# `restore --vm` said nothing of holes

**Found by** a tester (a model) of changes to flocks.

**How it showed.** It put back a disk that was all holes, and reported plain success.

**Cause.** Its reply had no such field.

**Fix.** It gives `missing_bytes` for the VMs that it put back.

**Test.** `cases/disks/wrong-restore-vm-says-nothing-of-holes.py`.

**Cost.** None measured.
