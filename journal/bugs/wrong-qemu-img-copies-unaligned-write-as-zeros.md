# `qemu-img convert` copied an unaligned write as zeros

Found by a tester (a model) of storage and live disks. The write was flushed, and not yet folded.

**Cause.** Block status was exact to the byte, and QEMU rounded a hole up over the data that followed it.

**Fix.** Data is rounded outward to whole sectors, after writes and trims alike.

**Test.** [The case](../../cases/disks/wrong-qemu-img-copies-unaligned-write-as-zeros.py). In Rust, `unaligned_writes_show_in_the_length_and_as_whole_sectors_of_data`.
