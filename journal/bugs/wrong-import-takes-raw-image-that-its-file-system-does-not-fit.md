# An import took a raw image that ends before its file system

Left by [the check of partitions](wrong-import-takes-disk-that-its-partitions-do-not-fit.md), and listed by the model that wrote it. A data disk often has a file system and no partition table. Cut short, it imported without a word.

**Cause.** Only a partition table was asked for the disk's length.

**Fix.** With no table, the superblock of ext, XFS, Btrfs or NTFS is. The mark of ext has two bytes, which one random image in 65,536 has too, so two more fields must fit.

**Test.** `a_raw_image_that_ends_before_its_file_system_is_refused`. It makes ext2, ext4 and Btrfs with their own tools. Its XFS and NTFS headers are written out, and have the fields where `mkfs.xfs` and `mkntfs` put them.

**Cost.** Such an image that was shrunk on purpose needs `format = "raw"`.

**Left.** Other contents, such as FAT, LVM or LUKS. For contents that state no length no fix is possible, since the cut file is a sound image of a smaller disk.

<!-- area: disks -->
