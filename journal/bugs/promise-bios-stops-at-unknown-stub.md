# A BIOS guest stops at a data disk with an unknown stub

**Open.** It is what [passing over known stubs](promise-bios-boots-partitioned-data-disk.md) leaves, and a model reproduced it. The stub on the first disk
finds nothing to start and hands back to the BIOS, as Syslinux's does. The guest never tries its root disk.

**Cause.** SeaBIOS tries one hard disk, so the agent must choose it beforehand, and only running a sector's code shows whether it starts a system.

**Tried.** A list of known stubs, which covers Parted, Windows and `mkfs.fat`, and can never be complete. Requiring an active partition would stop guests that GRUB boots.

**Way out.** List the root disk first.

**Test.** The case of this name, which is expected to fail.
