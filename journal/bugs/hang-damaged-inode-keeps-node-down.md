# One damaged inode keeps a node down

**Open.** Found by a tester, a model, which flipped a bit in a pack's inode on ext4. The node exits at its start with "Bad message". It did the same for a journal segment, the catalog's file, the index and the labels.
No data is lost, since the other copies serve. The way out is to repair the file system or replace the disk.

**Cause.** `Packs::open` needs each pack's length. Also, only `EIO` counts as unreadable, and ext4 gives `EBADMSG` or `EUCLEAN`.

**Why it stays.** No fix was built. Taking the length for zero was rejected on reading the code: replay would note no gap, so compaction could delete a pack whose error was only passing.
A safe fix needs gaps of unknown length, and the like for each other kind of file.

**Test.** The case of this name, which is expected to fail.
