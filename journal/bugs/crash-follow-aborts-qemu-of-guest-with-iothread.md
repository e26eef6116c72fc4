# Following aborts the QEMU of a guest with an I/O thread

**Found by** a tester (a model). Debian 12's QEMU 7.2.22 aborted within seconds, and its guest was dead.

**Cause.** That QEMU asserts that an NBD client leaves in the main thread, and the follower leaves after each bitmap.

**Fix.** Before anything is put into a QEMU older than 8.2, a virtio disk or SCSI controller with an I/O thread has it refused. [The design](../storage-that-qemu-does-not-see.md) has the options.

**Cost.** Older QEMUs that lack the assertion are refused too, since their version does not tell.

**Test.** The case of this name.
