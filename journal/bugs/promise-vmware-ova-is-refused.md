# VMware's OVAs were refused

Found by the tester "edges", a model. The fix for `wrong-vmdk-extents-are-skipped` caused it. VMware marks the one extent of a stream `RDONLY`, and 0.6.0 had imported those exactly.

**Cause.** The rules for a descriptor file were applied to a descriptor within its own extent, whose lines QEMU does not read. Every test image had come from `qemu-img`, which writes `RW`.

**Fix.** Such a line may have any access, and need agree with the header only to the grain. A `parentCID` of zero counts as none.

**Test.** `a_vmdk_that_is_its_own_extent_may_be_marked_read_only` in `crates/image/tests/images.rs`, which does what the tester's failing script did.

**Cost.** None.

<!-- area: disks -->
