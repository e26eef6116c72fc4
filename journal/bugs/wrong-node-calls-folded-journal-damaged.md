# A storage node logged that a folded journal was damaged

**Found by** a model's promise check of 0.9.0, whose logs had "damaged or gone" and the advice to `restore` at least 12 times. Nothing was lost.

**Cause.** The janitor reads a disk's record, and then asks the segment's nodes whether they vouch for it. If the writer or a fence drops the segment in between, none does.
So the janitor takes it for short of copies, tries to copy it, and finds it on no node. Attaching and fencing read the record again before they believe that. The janitor did not, and nor did the renewal of a journal's hold.
A node that comes or goes wakes the janitors and the writers at the same instant, which is why faults brought it out.

**Fix.** Both now read the record again, by the same function, and stay silent if the journal has changed.

**Test.** `a_journal_that_was_folded_and_deleted_meanwhile_is_not_called_damaged` takes the janitor's steps with such a record. There is no case. The window is one round of calls,
and three scripts missed it on 0.9.0: with a dead host and a restart, with a paused node, and with storage nodes cut off from each other.

<!-- area: disks -->
