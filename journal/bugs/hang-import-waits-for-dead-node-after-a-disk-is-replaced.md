# Imports waited for a dead node after a disk was replaced

**Cause.** A writer passed over a dead owner only if a stand-in had answered, and a site of three has none.

**Fix.** A writer stores the chunk again whenever those that answer could confirm it. Nothing is given up on that answer. [Proof of absence](../proof-of-absence.md) has the design.

**Test.** `cases/disks/hang-import-waits-for-dead-node-after-a-disk-is-replaced.py`.
