# A restore leaves a hooked guest running if its agent was down

Found by a tester (a model). It is no regression: the fix for old guests does not reach this path.

**The promise.** The stop hook ends the old guest whenever a VM is taken from a host, also by "a restore of the catalog", and until then `status` names it (docs/restarts.md).

**How it showed.** A backup has a VM on `h1`. It is then launched on `h2`. The agent of `h2` is down during the restore, as any is on the node that restores. After the next `launch` both hosts have a guest for good, and `status` has no problem.
Every run shows it, and none in which the agent stays up.

**The cause.** `after_restore` in `crates/host/src/record.rs` makes an `Ousted` record only for the backup's assignments. For a later launch only `note_end_of` in `agent/ousted.rs` does, which needs a `Vm` that lived through the restore. An agent that starts later finds a launch's folder with no assignment and no record, and runs no hook.

**Where else to look.** If the VM is launched on the same host again, the start hook finds the old guest, whose disks are dead, and takes it for the new one. A `site recover` that loses the last changes.

**The fix.** The launch's folder keeps the assignment, and an agent that finds it abandoned makes the record before it clears the folder.

**The test.** The case of this name.
