# A VMDK snapshot imported without its parent

Found by the tester "reports", a model. A VMDK that names its parent only by id imported with zeros wherever the parent held data.

**Cause.** The chain was followed only by `parentFileNameHint`. Nothing asked whether its last layer still needed a parent.

**Fix.** A VMDK with a `parentCID` or a `ddb.uuid.parent` but no backing file is refused, at any depth, as a differencing VHD is.

**Test.** `a_vmdk_whose_parent_has_no_file_name_is_refused` in `crates/image/tests/images.rs`. It fails without the fix.

**Not chosen.** Searching nearby folders for the id. The import would then open files that nothing names.

**Cost.** None.

<!-- area: disks -->
