# A cutover reboots a guest without its hot-plugged disk

**Found by** a tester (a model). The cutover shut the guest down, failed, and booted it with one disk of two.

**Cause.** The second QEMU comes from the domain's stored definition, which was only checked to exist.

**Fix.** Before any guest stops, the running domain's disks, cards and firmware variables are compared with the stored ones, and the files that a start needs are looked for. The cutover is declined with the difference.

**Test.** The case of this name.
