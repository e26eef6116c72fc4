# A move forgets a VM that is owed its start

Found by a tester (a model). It is no regression: the stored wish does not reach this path.

**The promise.** A VM "that did not start beside others that did" is owed its start, and "a move or a failover of its flock starts it at the other site" (docs/restarts.md).

**How it showed.** VM `a` runs, and the QEMU of `b` dies at its start, so `status` names `b`. A `move`, cold or live, is `done` with `b` stopped, and neither site names it any more. Every run shows it. A failover starts both.

**The cause.** `stop_powered_off` in `crates/flock/src/transfer/begin.rs` takes a VM whose start has failed for one that has powered itself off, and adds it to the flock's `off`. `left_off` in `transfer/cargo.rs` heeds the owed VMs only if the flock has no mode.

**Where else to look.** The second half shows by itself too: both VMs of a stopped flock are owed, `launch --vm a`, and then a `move`. `Flock::issue` in `crates/model/src/records/manner.rs` has the same test of `mode().is_none()`, so a failover should lose that wish as well.

**The fix.** A launched VM that is owed does not count as powered off. A live move, which would have no guest to carry, is refused until the VM is launched or stopped.
The bulletin has owed VMs whatever the mode. I tried the same in the cargo, and `wrong-move-keep-stopped-boots-vm-that-is-owed-a-launch` failed: a VM that `launch --vm` has left stopped stays so in a move.

**The test.** The case of this name.
