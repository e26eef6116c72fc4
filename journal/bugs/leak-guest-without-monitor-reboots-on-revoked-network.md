# A guest without a monitor rebooted onto a revoked network

Found by a tester, a model.

**Cause.** A reboot [is forbidden through the monitor](leak-guest-reboots-on-revoked-network.md).

**Fix.** Such a guest's ports pass nothing once it lacks a grant, since its reboots cannot be seen.

**Test.** The case of this name.

Since then, [every guest is unplugged](../revoking-unplugs.md) by a revocation.
