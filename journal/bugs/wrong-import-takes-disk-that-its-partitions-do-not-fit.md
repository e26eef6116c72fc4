# An import takes what is not the whole disk

The manual admitted three such inputs, and a tester, a model, found the packed ones. Each import succeeded, with a disk that no guest could use.

| Input | Cause | Now |
|---|---|---|
| A raw file that is cut short | It has no length of its own | Its partition table has one. The GPT's spare copy does not count, since images are often trimmed after their last partition |
| An MBR disk with 4,096-byte sectors | An MBR does not record the size | Refused if only that size leads to a known kind of volume |
| A file that another hypervisor writes | Only QEMU's locks were seen | Each read checks the file's time of change |
| `*.raw.gz` that was packed twice, or holds a tar | The inner name was believed | An unpacked file is looked at too |
| `pzstd`, LZMA, V7 tar, `compress`, cpio, PGP | They were in no list | They are |
| A zip with two members of one name | The library shows the last | Refused, as in a tar |

**Cost.** A disk that was shrunk through a partition needs `format = "raw"`, which exports now write. Touching an image fails its import.

**Left.** A cut file with neither a partition table nor [a known file system](wrong-import-takes-raw-image-that-its-file-system-does-not-fit.md), and writes to a block device.

**Test.** The case of this name, and the last two of `crates/image/tests/images.rs`.
