# A retry takes a running guest from a host that is up, and starts a second one

Found by a tester (a model). It is a regression: the build from before the retries passes.

**The promise.** One guest for each VM. "A hypervisor's silence changes nothing that the agent knows of a guest" (docs/internals/hosts.md), and a failed launch fences no guest that may run.

**How it showed.** A site has `--restart-after`. A start hook starts its guest and then fails, because the hypervisor has stopped answering, as libvirt does while it restarts. The status and stop hooks fail too.
The guest is connected, and writes and flushes. Within seconds its disk is fenced, and a second guest starts on another host while the first runs on. Every run shows it, and none without `--restart-after`.

**The cause.** `Debt::find` in `crates/flock/src/guests/owed.rs` counts a VM as due unless its report has `has_begun`, so "not known to have begun" is taken for "has not begun". `retry::begin` in `guests/restart/retry.rs` then calls `host::unassign`, with no proof that the guest is off.
`failure::record` asks for such proof before it stops a flock (`is_idle`), and the retry does not.

**Where else to look.** A host that does not answer `Hosts::begun` in time also gives `has_begun: false`. A start hook that passes its two minutes with the guest up, on a host with no status hook. `site relaunch` takes the same path with restarts off.

**The fix.** A retry takes a VM from its host only on that host's proof that the guest is off and no client has the disks. Otherwise it tries again in place.

**The test.** The case of this name.
