# An interrupted `export --force` mixed two snapshots

Found by the tester "clients", a model. After one Ctrl-C, a folder held 32 disks of one snapshot and 28 of another under the old flock file, and imported.

**Cause.** Each file was synced and renamed by itself, the old flock file stayed meanwhile, and an interruption could cancel that step.

**Fix.** All files are synced first. Then, under the folder's lock, the old flock file is removed, the images are renamed, and the new flock file comes last. A first Ctrl-C no longer cancels this.

**Test.** `a_forced_export_that_stops_half_way_leaves_no_flock_file` in `crates/image/src/export/folder.rs`. It fails if the old flock file stays.

**Not chosen.** Exporting into a new folder and swapping the two. The folder may be a mount point, or hold other files.

**Cost.** A crash during the renames leaves images with no flock file.

<!-- area: disks -->
