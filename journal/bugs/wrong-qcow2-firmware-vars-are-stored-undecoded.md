# UEFI variables in a qcow2 file were stored undecoded

Found by a tester, a model. The import gave no error.

**Cause.** That key of the flock file was read as a plain file, like a kernel.

**Fix.** It goes through the disks' readers. It has no key for a format, so the error for a misnamed container asks for another extension.

**Test.** The case of this name.

**Cost.** None.
