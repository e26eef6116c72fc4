# A cutover refuses a guest with an empty CD drive

**Found by** a tester (a model), in the review of that fix. Every guest that `virt-install` had made could only be forced.

**Cause.** The new comparison of a running domain with its definition included each disk's format, which libvirt leaves out of a running empty drive.

**Fix.** Formats are not compared, nor is a medium that takes no writes and is no disk of the flock. Nor are an optional disk that is gone, and firmware variables whose place the definition leaves open, which would have been refused in the same way.

**Test.** The case of this name.
