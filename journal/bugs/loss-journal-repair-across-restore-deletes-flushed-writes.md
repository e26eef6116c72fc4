# A journal's repair crossed a restore, and flushed writes were deleted

A tester (a model) found it. A storage node restarted just before a restore, and the saved log then lacked a flushed write.

**Cause.** The repair read a disk in the old catalog and committed in the restored one, where the ticket was the same. That cleared `from_backup`.

**Fix.** [Work is bound to its epoch](../work-and-epochs.md): the repair, every job, and the link nodes' loops.

**Test.** The case of this name.
