# A full disk forgot that a chunk was unreadable

Found by a tester (a model) of storage and live disks. After a restart, an import of the same image was confirmed and could not be read.

**Cause.** A failure to write the list `unreadable` was passed over. So was a failure to sync it, and a list that could not be read counted as empty.

**Fix.** If the list cannot be written or synced, an empty file names the pack, and the next start reads its chunks. If the list cannot be read, the start reads all chunks.

**Test.** [The case](../../cases/storage/loss-full-disk-forgets-unreadable-chunk.py). In Rust, `a_start_reads_the_copies_that_the_list_of_unreadable_ones_may_lack`.

**Not taken.** Room set aside for the list would not help a disk that is full at the upgrade, or a list on a bad sector.

**Cost.** Such a start scans the index, and with an unreadable list takes as long as reading the store.

**Left.** A file system that takes no change at all records nothing. The copy then counts as present until it is next read or scrubbed.
