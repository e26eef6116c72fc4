# Disks refused writes for ever after the site had been full

Found by the tester `disks`, a model. A storage node restarted while the file systems were full. Once there was room,
about half of the live disks still answered `ENOSPC`.

**Cause.** Only an attempt to make a segment cleared the writer's flag. If a fold emptied the journal first there was no
such attempt, and the flag refused the write that would have caused one.

**Fix.** A writer with nothing left to journal clears the flag.

**Test.** `a_writer_with_nothing_left_to_journal_forgets_that_there_was_no_room`, in the disk crate.

**Cost.** None.
