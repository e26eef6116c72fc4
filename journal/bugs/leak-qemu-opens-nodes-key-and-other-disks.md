# The agent's QEMU could read the node's key, and open other VMs' disks

The manual admitted it. A model showed it by asking a QEMU's monitor to open them.

**Cause.** QEMU ran as the agent's user, with the agent's view of the machine.

**Fix and cost.** See [confined guests](../confined-guests.md).

**Test.** The case of this name. It uses no real flaw in QEMU.
