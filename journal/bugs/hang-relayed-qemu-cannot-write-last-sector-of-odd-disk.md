# A QEMU behind a relay cannot write the last sector of a disk of an odd length

**Open.** It is what [an earlier fix](hang-guest-writes-last-sector-of-odd-disk.md) left, and a model has now shown it. The write gets `ENOSPC`, and nothing is lost.

**Why it stays.** Only QEMU may be offered whole sectors, and behind a relay its handshake does not tell it from libnbd's. Rounding for every relay would make `nbdcopy` copy more than the image.
Taking the write at the exact length would have QEMU read that sector's end back as zeros. Growing the disk with `disk resize` ends it.

**Test.** The case of this name, expected to fail.
