# `launch` gives a hooked VM to a host without hooks

Found by a tester (a model). It is no regression: the fix for restarts does not reach this path.

**The promise.** "A VM that a hook started goes to a host with a start hook or a QEMU hook. A restart, or a `launch` without its host, takes no other" (docs/hosts.md).

**How it showed.** A flock that hooks had started is stopped, and its only hooked host goes down. `launch` succeeds on a host without hooks, and no guest runs. Every run shows it, and none with the hooked host up.

**The cause.** `assign` in `crates/flock/src/guests/vms.rs` calls `prefer_able`, which falls back on any host and "leaves that to its host". A host without hooks refuses nothing. `assign` then also clears `was_hooked`, and the VM's last host is one without hooks, so later launches stay there.

**Where else to look.** Every VM that has no assignment goes this way: a move or a failover to a site whose hooked hosts are down, and a retry of a flock that was left stopped.

**The fix.** While the site has any host with a hook, such a launch fails and says so, and the VM is owed. A site with none serves the disks as before.

**The test.** The case of this name.
