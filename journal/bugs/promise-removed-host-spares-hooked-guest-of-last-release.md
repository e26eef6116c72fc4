# A removed host left its hooked guests of 0.6.0 running

Left open by [an earlier fix](loss-removed-node-kills-successors-guests.md), and reproduced by a model. A host of 0.6.0 was removed by force, upgraded and started. It exited, and the guest of its QEMU hook ran on.

**Cause.** Such a launch names no owner, and has no console by which to tell one.

**Fix.** A removed host also ends a hooked launch that names no owner, if no agent listens on its disks' socket, now or 20 s later.

**Test.** `cases/guests/promise-removed-host-spares-hooked-guest-of-last-release.py`. Started straight after its removal, the host had ended the guest even without the fix, so the case waits first.

**Cost.** Such a host exits 20 s later. It would end the hooked guests of a successor on 0.6.0 that has its run folder, if that agent were down at both looks.
