# A project's lock must keep what a move brought after the backup

The backup lists a move's round, where that bug's case has a copy.

**Cause and fix.** This is a further case for [the entry that has both](loss-restore-deletes-copy-that-came-under-projects-lock.md).

**Test.** [The case of this name](../../cases/tenants/loss-restore-deletes-move-that-came-under-projects-lock.py).
