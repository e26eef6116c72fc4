# A restore from before its holes were filled lost a stopped flock's writes

A model found it by reading [the fix for snapshots](loss-restore-brings-back-holes-that-can-no-longer-fill.md), which left present states out.

**How it showed.** A salvaged flock was written to, stopped and backed up. Its holes filled, and the site collected. After a restore the flock was damaged, and no snapshot had its writes.

**Cause.** Salvaging, filling and mending give a disk another root, though nobody has changed it. The backup's root lost its pin.

**Fix.** `disk::replace_root` pins the former root until the disk is next written, resized or deleted. A kernel that is replaced is kept with the first disk.

**Rejected.** Keeping them for the life of the disk would keep all that its guest later overwrites.

**Cost.** One small record, and a few pages, for each 128 MiB of a disk that fills.

**Test.** The case of this name.
