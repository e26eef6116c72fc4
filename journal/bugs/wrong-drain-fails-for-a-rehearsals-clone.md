# `node drain --wait` failed on a host that had only a rehearsal's clone

Found by a tester (a model), while draining a host beside `site rehearse --keep`.

**Promise.** V8 and V9: a rehearsal gives way to real work, and a drained host loses its clones (rehearsal.md, "Beside real work").

**How it showed.** The command exits with 1 at once: "h1 takes no new VMs but still serves 1; `stop` and `launch` their flocks to move them". No command lists such a flock, and a moment later the clone is gone. 10 of 10 drains, and none of 10 once the rehearsal had ended. A script that patches the standby's hosts stops there.

**Cause.** A clone gets no `drain` job, since `record.rs` in `crates/host` leaves clones out of a host's flocks, and the rehearsal dismisses it at its next look. But the node's `vms` in `status` (`crates/api/src/server/status.rs`) counts it. `OneNode::drained` in the command line sees no open job and `vms > 0`, and gives up.

**Where else to look.** Whatever else reads that count, such as `ok-to-stop` and `node remove`.

**A fix to try.** Count clones apart in a node's status, and have `drained` wait for that count to reach 0.
