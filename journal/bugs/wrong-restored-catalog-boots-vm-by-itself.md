# A restored catalog boots a VM by itself

Found by a tester (a model). It is a regression: the build from before the retries passes.

**The promise.** After a restore, "VMs have no hosts until you launch them" (docs/restarts.md), and a flock is stopped until you do (docs/homes.md).

**How it showed.** A backup is made while `db` is owed a start beside `web`. The flock is then stopped. After the restore the site boots `db`, alone, on disks that the operator has not yet looked at. Every run shows it, and none with a backup from after the `stop`.

**The cause.** The restore keeps the flock's `owed_vms` and its `vms_overdue` record, and `crates/flock/src/guests/restart/retry.rs` acts on them once the flock is confirmed.

**The fix.** A restore drops `vms_overdue`, so the site tries nothing by itself.

**The test.** The case of this name.
