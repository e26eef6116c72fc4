# A cutover mixes in a disk that is reset at its start

**Found by** a tester (a model), by reading. It is the transient disk's bug, with a hook in place of libvirt.

**Cause.** The second QEMU's disk was taken to be the first one's.

**Fix.** The witness keeps a digest of the last write to each span, and the cutover fails unless the second QEMU's disk has them all. [The design](../storage-that-qemu-does-not-see.md) has the options.

**Cost.** One more round before a libvirt guest's shutdown, and one small read in the outage for each span that the shutdown wrote.

**Test.** The case of this name.
