# A libvirt guest could reach the others' disks, monitors and addresses

The manual admitted it. A model showed it under root's libvirt, by asking one domain's monitor to open another's sockets.

**Cause.** All of libvirt's QEMUs are one user, whose group every socket admits. The hooks gave cards no filter.

**Fix, cost and what is left.** See [confined guests](../confined-guests.md#under-libvirt).

**Test.** The case of this name. Its kernel has no AppArmor.
