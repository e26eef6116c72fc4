# Following takes a VM without its vhost-user disk

**Found by** a tester (a model). The cutover succeeded, and the flock had one disk of two.

**Cause.** `query-block` was taken for all of a guest's storage.

**Fix.** QEMU's devices are listed too, at the start, before a cutover and once the guest has stopped. [The design](../storage-that-qemu-does-not-see.md) has the options.

**Cost.** A VM with a shared folder or a passed-through USB device is refused until that is detached.

**Test.** The case of this name.
