# A restore left disks of different instants, and said nothing

Found by the leads tester, a model. One disk's journal survived and another's did not. The next snapshot held a write
without an earlier one.

**Cause.** Each disk is recovered by itself.

**Fix.** One instant cannot be rebuilt, so the flock is marked as mixed, named in `status`, and refused to every command
that uses its present state. Its disks are saved as `salvaged-…`, which `restore` accepts.

**Test.** `cases/catalog/wrong-catalog-restore-mixes-cuts.py` and `cases/catalog/restore-of-a-busy-site.py`.

**Not taken.** Marking only flocks of which a journal is gone. A disk that had no journal at the backup may have been
written since, and nothing is left to show it.

**Cost.** Every flock of several disks that had a journal at the backup needs a `restore`, even if its disks happen to
agree.
