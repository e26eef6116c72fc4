# A snapshot lacked the writes in libvirt's overlay

So did copies, schedules and forced moves, and none said so.

**Cause and fix.** See [the check of a guest's disks](../foreign-disks.md).

**Test.** The case of this name.
