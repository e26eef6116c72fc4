# A VMDK's extents were skipped or doubled

Found by the tester "reports", a model. With a `ZERO`, `RDONLY` or `NOACCESS` extent, or an empty line before one, the disk imported with its later extents in the wrong place.

**Cause.** QEMU passes over extent lines that it does not know, and its `sscanf` reads across an empty line. The import believed QEMU's list. It also left a flat extent's offset out when it checked the file's length.

**Fix.** `vmdk::Descriptor` reads the descriptor first, and refuses such a line by its number. The lengths that it lists must then equal those that QEMU found, which also catches a sparse file that is larger than its line.

**Test.** `a_vmdk_is_read_as_its_descriptor_says_or_refused` in `crates/image/tests/images.rs`, with both kinds of line ending. It fails without the fix.

**Not chosen.** Writing a tidied descriptor for QEMU. A VMDK that is another's parent is opened by QEMU from the name in its child, so the whole chain would need rewriting.

**Cost.** These disks are refused, where a full reader could import most of them.

<!-- area: disks -->
