# A guest stalled on the last sector of a disk of an odd length

Found by the tester `disks`, a model. QEMU rounds a disk's length up to whole sectors. When the guest wrote the last one
it got `ENOSPC`, and stayed stalled.

**Cause.** A live disk could already grow to whole sectors, but its exports gave the exact length and refused anything
past it.

**Fix.** QEMU is offered whole sectors, on the agent's own socket and wherever one of its programs connects. A
snapshot's image may then be that long, and `disk resize` goes by the image. Other clients still get the exact length.

**What lost.** Rounding for every client would make `nbdcopy` copy more than the image. Taking the write but offering
the exact length would have QEMU read that sector's end back as zeros.

**Test.** `qemu_writes_the_last_sector_of_a_disk_of_an_odd_length`, among the cluster tests.

**Cost.** `show` goes on giving the first length. A QEMU behind a relay, or whose process has another name, is not
recognised and still gets the error.

<!-- area: storage -->
