# A guest that rebooted itself came up on a revoked network

Found by a model that looked for other boots like [the waiting VM's](leak-waiting-vm-boots-on-revoked-network.md).

**Cause.** A reboot happens inside QEMU, and the agent takes no part.

**Fix.** Each host follows the grants, and tells the QEMU of a guest that lacks one to treat a reboot as a power-off. Checking at the `RESET` event lost:
with a slow catalog or no agent, the verdict would come after the boot, and kill a guest with writes in its cache.

**What is left.** A host that is down or cut off at the revocation learns of it only when it is back. [The command then fails](../revoking-unplugs.md).

**Test.** The case of this name.

**Cost.** One watch of the catalog on each host that has had such a guest. A guest whose network was given another bridge also stays off at its next reboot, until `launch`.
