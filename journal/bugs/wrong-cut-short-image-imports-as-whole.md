# A cut-short image imported as whole

Found by the tester "clients", a model. A qcow2 cut within its last table, a split VMDK cut within its last grain and a VHDX cut by 100 bytes all imported, with zeros for the lost data.

**Cause.** QEMU reads past a file's end as zeros. The import compared only mapped data with the file's length, so a lost table looked like holes. It skipped even that for several extents, and a VHDX's map has no offsets.

**Fix.** `source/headers` reads each format's own tables, and requires every one, and every VMDK grain, to lie within its file. See [image headers](../image-headers.md).

**Test.** `no_cut_of_any_kind_of_image_reads_as_other_bytes` in `crates/image/tests/images.rs` cuts nine kinds of image at six or seven places each. It fails without the fix.

**Not chosen.** Requiring a compressed qcow2 cluster's sectors to lie within the file. A sound file may end within the last sector, so that cluster is unpacked instead.

**Cost.** Opening an image reads its tables once more. Not measured.

<!-- area: disks -->
