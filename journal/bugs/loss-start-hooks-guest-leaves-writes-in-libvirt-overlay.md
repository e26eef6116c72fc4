# A start hook's guest left its writes in libvirt's overlay

The agent has no monitor of such a guest, so hooks ask libvirt.

**Cause and fix.** See [the check of a guest's disks](../foreign-disks.md).

**Test.** The case of this name.
