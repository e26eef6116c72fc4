# A live move left a guest's writes in libvirt's overlay

Found by a model. The guest ran on over a disk that had gone back in time.

**Cause and fix.** See [the check of a guest's disks](../foreign-disks.md).

**Test.** The case of this name.
