# A running guest stayed on a revoked network

Found by a model. `network revoke` succeeded, and the guest went on sending and listening.

**Cause and fix.** See [revoking unplugs](../revoking-unplugs.md).

**Test.** The case of this name.
