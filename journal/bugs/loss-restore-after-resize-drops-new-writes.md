# After a restore of the catalog, a disk that had grown could never be folded

Found by the tester `operator`, a model. A disk grew after the backup and was written beyond its old end. After the
restore it launched and took writes, but no snapshot or stop worked, and `restore` lost them.

**Cause.** The restored root had the old length, and the journal that the backup names had gone on to hold writes past
it.

**Fix.** A journal from a backup is read only up to the first write that does not fit. All that is dropped is newer than
the backup.

**Test.** `a_backup_from_before_a_disk_grew_keeps_the_writes_up_to_the_first_that_does_not_fit`, in the disk crate.

**Cost.** None.
