# A live move lost the UEFI variables that were set meanwhile

Found by the tester "guests", a model. Variables that the guest set while its memory crossed were missing afterwards,
and the VM no longer booted.

**Cause.** QEMU's `pflash_cfi01` changes its copy of the flash without marking pages, so the flash crosses once. The
destination writes that copy over the disk.

**Fix.** The agent sees every change as a write to the disk. It keeps the flash's pages from the stream, lays those
writes over them, and sends the result with the last pages (`memory::SentFlash`).

**Not done.** Failing the move if a variable was written, which would keep a busy guest from ever moving. Reading the
flash through QEMU's monitor, which gives a status byte while the guest is programming it.

**Test.** `memory::flash::tests`, and `cases/guests/loss-uefi-variables-in-live-move.py` with real firmware.

**Cost.** Up to three times the store's size in the agent's memory. A libvirt domain that keeps its variables in a local
file is not covered, since the agent sees none of its writes.
