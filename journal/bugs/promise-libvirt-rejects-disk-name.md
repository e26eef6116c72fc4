# libvirt rejected a disk whose name was not ASCII

Found by the tester "guests", a model. With a disk named `données`, every launch under the libvirt hooks failed.

**Cause.** The name became the disk's `<serial>`, which libvirt limits to some ASCII. The same function left out any
disk named `firmware-vars`, even an ordinary one.

**Fix.** Such a name keeps up to 12 of its ASCII characters and gets 8 digits of its hash. Hooks and `show` now say
which disk holds UEFI variables.

**Test.** `libvirt::tests` in `crates/flockshift`.

**Cost.** A field in `show`, a variable for hooks, and an option of `libvirt` that reads it.

`cases/guests/promise-libvirt-rejects-disk-name.py` runs the whole path.
