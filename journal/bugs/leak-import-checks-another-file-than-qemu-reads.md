# An import checks another file than QEMU reads

Open. **Found by** a tester (a model). The case of this name has the steps.

**Cause,** reasoned and not confirmed. `/proc/self/cwd` leads elsewhere in QEMU, which runs in the image's folder.

**What to try.** Give QEMU the files that were checked, by their resolved paths.
