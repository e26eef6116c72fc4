# A drain held its flock when a waiting VM's new host died

Found by a tester, a model, in [the fix that lets a drain reassign such VMs](promise-drain-skips-guest-whose-boot-is-put-off.md). The only other host died during the drain. The job stalled with the flock's lock, and `snapshot` queued behind it. No release has it.

**Cause.** The job started the VM as `launch` does, which waits for an active host. The draining one is not active.

**Fix.** One transaction gives a VM whose new host is down to a third. If none has room, it goes back to the draining host, and the job fails. Each such launch has a name of its own, so the host that was down cannot take it for the one it had.

**Not taken.** Reassigning only once the other guests have moved. The new host can die after that too.

**Test.** The case of this name.

**Cost.** One more read of the catalog in each drain. A host that is draining can get a VM back.
