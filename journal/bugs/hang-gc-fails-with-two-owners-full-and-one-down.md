# Collection failed with two owners full and one down

**Cause.** No owner that had room could deny the page of a stalled copy.

**Fix.** A cycle needs no proof while the transfer's hold keeps all that has arrived. Once the transfer has been overtaken the absence is truly unknown, and the cycle names the node. [Proof of absence](../proof-of-absence.md) has the design.

**Test.** `cases/storage/hang-gc-fails-with-two-owners-full-and-one-down.py`.
