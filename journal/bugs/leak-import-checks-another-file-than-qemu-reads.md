# An import checks another file than QEMU reads

**Found by** a tester (a model). The case of this name has the steps.

**Cause.** `/proc/self/cwd` leads elsewhere in QEMU, which runs in the image's folder.

**Fix.** A named file is first opened with `RESOLVE_NO_MAGICLINKS`, which refuses every such link, also behind an ordinary one.
