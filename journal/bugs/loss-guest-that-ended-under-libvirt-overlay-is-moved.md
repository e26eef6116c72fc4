# A guest that ended under an overlay was moved without it

Its QEMU is gone by then, so the agent goes by what it last found.

**Cause and fix.** See [the check of a guest's disks](../foreign-disks.md).

**Test.** The case of this name.
