# A BIOS guest could not be told which disk to boot

A model reproduced it. It is what [passing over known stubs](promise-bios-boots-partitioned-data-disk.md) left: the stub on the first disk
finds nothing to start, and the guest never tries its root disk.

**Cause.** SeaBIOS tries one hard disk, so the agent must choose it beforehand.

**Fix.** `boot = true` names the disk. [Without that the bug stays](promise-bios-guest-with-unnamed-boot-disk-stops-at-stub.md).

**Test.** The case of this name.
