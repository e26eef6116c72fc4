# A QEMU that does not answer must not pass the check of its disks

It must not hold up a forced move either.

**Cause and fix.** See [the check of a guest's disks](../foreign-disks.md).

**Test.** The case of this name.
