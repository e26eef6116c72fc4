# An export replaced files without `--force`

Found by the tester "clients", a model. Two exports into one folder overlapped. Both succeeded, and the later replaced the earlier one's files.

**Cause.** The export looked for files in its way only at the start, and then renamed over whatever was there.

**Fix.** `Folder::publish` takes a lock and looks again. A dangling link counts as in the way.

**Test.** `a_file_that_appears_during_an_export_is_not_replaced` in `crates/image/src/export/folder.rs`. It fails with the second look and the careful rename taken out.

**Cost.** The first version [hung under `flock DIR`](hang-export-waits-for-lock-on-its-folder.md) and [needed hard links](promise-export-fails-on-share-without-hard-links.md).

<!-- area: disks -->
