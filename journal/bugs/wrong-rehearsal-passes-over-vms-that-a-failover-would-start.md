# A rehearsal passed a flock as stopped, though a failover starts its VMs

Found by a tester (a model), by reading, and then shown with QEMU.

**Promise.** V1 and V2: a rehearsal acts out what a failover would do, and a flock fails for what a failover would fail for (rehearsal.md). W12 and the dry run have the same gap.

**How it showed.** A flock is evacuated from east to west, where its launch fails once. East is now its standby, and cannot start guests.
`site rehearse west east` passes it with the note "it is stopped at home, so a failover starts no VM". The real failover then starts its VMs, and fails: "VM a did not start". 3 of 3 runs.
If the launch at west had worked, the rehearsal fails as the failover does.

**Cause.** `fail_over::promote` (`crates/flock/src/homes/fail_over.rs`) starts the VMs that ran and those in the bulletin's `owed_vms`. `readiness::demand` (`crates/flock/src/protect/readiness.rs`) counts only `Manner::runs`.
The rehearsal's `Sketch::read`, the dry run and `status` all take their VMs from it. So none checks the owed VMs' networks, addresses, hosts or memory.

**Where else to look.** `Listed::runs` and `at_home` also call such a flock stopped.

**A fix to try.** One method of `Flock` that names the VMs which a failover would start, used by both.
