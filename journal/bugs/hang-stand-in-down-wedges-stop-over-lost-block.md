# With a stand-in down, a write to a lost block wedged its flock

**Cause.** A stand-in may have the last copy, so the write could be neither folded nor given up. Failing the `stop` as over lost data had been tried, and [gave up writes that were not lost](loss-restore-gives-up-writes-over-data-on-down-node.md).

**Fix.** `stop` fails, and `restore` sets the disks aside with their journals. [Proof of absence](../proof-of-absence.md) has the design.

**Test.** `cases/storage/hang-stand-in-down-wedges-stop-over-lost-block.py`.
