# A guest could claim another project's IP address

Found by a model that read the code. The port's filter knew only MAC addresses.

**Cause and fix.** See [revoking unplugs](../revoking-unplugs.md).

**Test.** The case of this name.
