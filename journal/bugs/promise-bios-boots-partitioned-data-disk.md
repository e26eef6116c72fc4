# A data disk that Parted had partitioned counted as bootable

Left open by [an earlier fix](promise-bios-skips-bootable-second-disk.md), and reproduced by a model. With such a disk ahead of its root disk, a BIOS guest hung and showed as `running`.

**Cause.** Parted and Windows put code in every MBR, which starts the active partition if there is one. `mkfs.fat` leaves code that prints an apology. Any code counted.

**Fix.** The first two count only with an active partition, and the third never. Parted's and `mkfs.fat`'s sectors were taken from those tools. Windows' is known by its messages, and no real one was tried.

**What lost.** Requiring an active partition of every disk. GRUB needs none, so guests that boot now would stop.

**Test.** `code_that_only_starts_an_active_partition_needs_one`.

**Cost.** Code of any other tool still counts, as does an active partition with no system in it.

<!-- area: guests -->
