# A node with several disks aborted when no thread could start

Found by the tester "crashes", a model.

**How it showed.** At the task limit, one import ended all three storage nodes.

**Cause.** `Scope::spawn` panics if the system refuses a thread.

**Fix.** Work that gets no thread is done by the caller, also in recovery. Two pools that panic in the same way, rayon's and the
one for background work, get threads as the node starts and keep them.

**Test.** `work_that_gets_no_thread_is_done_by_the_caller` in `crates/store/src/disks.rs`. The two pools have no test.

**Cost.** Idle background threads stay.

A second reader found that the quick test covers only part of the cause, so `cases/storage/crash-node-with-several-disks-aborts-at-task-limit.py` stays too.
