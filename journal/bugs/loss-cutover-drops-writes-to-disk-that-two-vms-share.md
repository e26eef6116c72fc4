# A cutover drops writes to a disk that two VMs share

**Found by** a tester (a model). The flock had the disk twice, each time without the other guest's later writes.

**Cause.** A bitmap sees only its own QEMU's writes.

**Fix.** A disk with `share-rw` is refused. So is an image that two VMs of the file have, by any path, unless both only read it.

**Cost.** A shareable disk is refused also if nobody else has it.

**Test.** The case of this name.
