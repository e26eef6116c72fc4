# A BIOS guest booted only from its first disk

Found by a tester, a model. `disk rm` and `disk add` had put the root disk second.

**Cause.** Every disk had a `bootindex`, but SeaBIOS tries only the first hard disk.

**Fix.** The agent reads the disks' first sectors, and gives the first index to the first disk that has both code and the
signature (`agent/boot_disk.rs`). The destination of a live move does the same, for the guest's next reboot.

**Test.** `cases/guests/promise-bios-skips-bootable-second-disk.py`, and `boot_disk::tests`.

**Cost.** A BIOS guest with several disks starts after one more read, which waits up to 10 s on an arriving disk. A data disk
on which a partitioning tool has left stub code [still counted as bootable](promise-bios-boots-partitioned-data-disk.md).
