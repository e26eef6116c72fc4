# A guest reboots on a revoked network while its agent is down

**Open.** It is what [an earlier fix](leak-guest-reboots-on-revoked-network.md) left, and a tester, a model, has shown it. The guest stays connected after the agent is back, as one that did not reboot would.

**Cause.** A reboot happens inside QEMU, which forbids it only once the agent has heard of the revocation.

| Considered | Why not |
|---|---|
| Forbid reboots unless the agent allows each | A guest that rebooted while its agent or the catalog was away would stay off |
| Cut off such guests when the agent returns | QEMU keeps no count of reboots, so guests that the manual says stay connected would be cut off too |
| Refuse `network revoke` while a host is down | A revocation would be impossible just when it may be needed |

**Test.** The case of this name, expected to fail.
