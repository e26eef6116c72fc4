# A failed restart drops a VM that awaits its turn

Found by a tester (a model). It is no regression: before the retries, both VMs stayed down.

**The promise.** What should run is a stored wish, which only an operator or the guest changes. `status` names a VM that does not start "until it runs or you `stop` it" (docs/hosts.md).

**How it showed.** VM `b` waits on one host for `a` to be `ready` on another. The host of `a` dies, and its restart fails once. The retry starts `a`, but `b` is `stopped` for good, and `status` does not name it. Every run shows it, and none in which the restart works at once.

**The cause.** `failure::record` in `crates/flock/src/guests/vms/failure.rs` stops the whole flock if every VM is idle, and one that awaits its turn is. It owes a start only to the VMs that the job had `meant`. The retry then launches only those.

**Where else to look.** An operator's `launch --vm` that fails beside such a VM.

**The fix.** A failure that stops the flock owes every launched VM that had not begun.

**The test.** The case of this name.
