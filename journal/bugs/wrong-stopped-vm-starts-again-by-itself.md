# A VM that was stopped starts again by itself

Found by a tester (a model). It is a regression: the build from before the retries passes.

**The promise.** A VM is owed its start "until it runs or you `stop` it" (docs/restarts.md).

**How it showed.** One VM of a flock runs, and another's start hook hangs and then fails. A `stop` is given meanwhile, waits for the launch, and succeeds. `status` then says that the VM "should run", and with `--restart-after` the site boots it, alone, in the stopped flock.
Every run shows it, and none in which the launch has ended first. A slow start that fails is tried again and again, so an operator's `stop` is likely to meet one.

**The cause.** `Flocks::stop` in `crates/flock/src/guests/stop.rs` calls `settle_launch` only when it records its job. The launch that has the lock fails later, and `failure::record` in `guests/vms/failure.rs` owes the VM again. The stop's last transaction settles nothing.

**Where else to look.** `stop --vm` (`run_for`), and a stop that gives up its lock in `halt_and_fold`. The bulletin carries the wish, so a failover starts the stopped VM too.

**The fix.** A stop ends the wish again when it has stopped its VMs.

**The test.** The case of this name.
