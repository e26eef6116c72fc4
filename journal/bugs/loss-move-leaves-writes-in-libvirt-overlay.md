# A move left a guest's writes in libvirt's overlay

Found by a model. After `virsh snapshot-create-as`, the guest booted at the destination without its later writes.

**Cause and fix.** See [the check of a guest's disks](../foreign-disks.md).

**Test.** The case of this name.
