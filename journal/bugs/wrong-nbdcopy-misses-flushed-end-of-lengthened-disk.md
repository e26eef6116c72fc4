# `nbdcopy` missed the end of a lengthened disk

Found by a tester (a model) of clients and connectors. QEMU had written the last sector of a disk of odd length, and later clients were told the old length.

**Cause.** Only a fold knew that such a write lengthens the disk.

**Fix.** `Entry::size_after` has that rule, for a fold, a new write and a recovered journal.

**Test.** [The case](../../cases/disks/wrong-nbdcopy-misses-flushed-end-of-lengthened-disk.py). In Rust, `unaligned_writes_show_in_the_length_and_as_whole_sectors_of_data`.
