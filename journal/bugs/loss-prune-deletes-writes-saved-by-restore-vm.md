# `prune` deleted the writes that `restore --vm` had saved

Found by the `clients` tester, a model.

**How it showed.** With other VMs running, `restore --vm` saved the replaced state as `snap-…`, and the next `prune` deleted it.

**Cause.** The snapshot job did not know why it was making the cut, and only a snapshot's name protects it.

**Fix.** `Task::Snapshot` carries the reason, so the cut is named `before-restore-…`.

**Test.** `one_vm_is_stopped_changed_and_restored_while_another_writes` in `crates/flockshift/tests/cluster/changes.rs`.

**Cost.** An optional field in the job's record.

<!-- area: disks -->
