# `restore` gave up a write over a block that gave read errors

**Cause.** A copy that gave an I/O error counted as absent.

**Fix.** A fence needs proof to call a block lost. Without it, `restore` sets the disks aside. [Proof of absence](../proof-of-absence.md) has the design.

**Test.** `cases/disks/loss-restore-gives-up-write-over-unreadable-block.py`.
