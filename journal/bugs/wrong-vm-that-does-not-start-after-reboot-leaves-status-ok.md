# A VM that does not start after its host's reboot leaves `status` healthy

Found by a tester (a model). It is no regression: the fix for failed restarts does not reach this path.

**The promise.** "A VM does not start: `status` names it until it runs or you `stop` it, and it can be tried again by itself" (docs/hosts.md).

**How it showed.** A host reboots, and its start hook then fails. The VM has no guest. `status` is healthy with no problem, and with `--restart-after` no other host is tried in 40 s. Only `show` has the error. Every run shows it, and none in which the hook works.

**The cause.** Only a job's `vms::boot` and `vms::resume` call `failure::record` (`crates/flock/src/guests/vms.rs`). A start that the agent makes by itself is recorded nowhere, so there is no `vms_overdue` record.

**Where else to look.** The other starts that no launch waits for: a VM whose turn comes after `ready` (`guests/vms/turns.rs`), also within a restart or a failover, and `start_reassigned` of a drain.

**The fix.** The host records each start that fails, and a link node makes the VM owed. [A developer found the same](wrong-start-that-fails-after-a-reboot-leaves-status-ok.md) under the agent's own QEMU.

**The test.** The case of this name.
