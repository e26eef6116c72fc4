# With no `boot = true`, a BIOS guest stops at a data disk's unknown stub

**Open.** An audit of the tests, by a model, found that [its first case](promise-bios-stops-at-unknown-stub.md) had been closed by naming the boot disk. This is that case as it was.
The stub on the first disk hands back to the BIOS, as Syslinux's does. The guest shows as `running`, and never tries its root disk.

**Cause.** SeaBIOS tries one hard disk, and only running a sector's code shows whether it starts a system.

**Tried.** A list of known stubs, which covers Parted, Windows and `mkfs.fat`, and can never be complete. Requiring an active partition would stop guests that GRUB boots.

**Way out.** Give the root disk `boot = true`, or list it first.

**Test.** The case of this name, which showed the bug in 10 runs of 10. Its control passes.
