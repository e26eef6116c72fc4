# A cutover drops all writes to a passed-through LUN

**Found by** a tester (a model). Of 133 writes to a `scsi-block` disk the flock had 4, and the job said 0 bytes behind.

**Cause.** QEMU hands such a guest's commands to the LUN, and marks no bitmap. The follower never looked at a drive's device.

**Fix.** A written drive is followed only if its device is of a type that is known to write through the block layer. [The design](../storage-that-qemu-does-not-see.md) has the options.

**Cost.** Such a VM must be given a plain disk, or be imported while it is off.

**Test.** The case of this name.
