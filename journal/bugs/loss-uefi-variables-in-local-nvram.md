# A live move lost UEFI variables that libvirt kept in a local file

Left open by [the fix for variables on a served disk](loss-uefi-variables-in-live-move.md). In the case, the guest set twelve
and the destination had six.

**Cause.** QEMU sends the flash once, and the agent sees no write to a file of libvirt's.

**Fix.** Before memory leaves, the agent sets a write threshold on the flash's drive, which QEMU clears at the first write.
If it is clear at the pause and the agent has seen no write itself, it reads the flash through the monitor and sends it with
the last pages (`qemu/flash.rs`). The map of memory says whether the flash is being programmed, when it would read as status bytes.
The move then fails, and the guest goes on at the source.

**What lost.** Reading the file, which is another user's. Exporting the drive over NBD, which would activate a disk that the
migration has let go of. Failing at any write, which would keep a busy guest from ever moving. None was tried.

**Test.** `cases/guests/loss-uefi-variables-in-local-nvram.py`, on QEMU 7.2.

**Cost.** A longer pause for a guest that has set a variable during its move. It relies on the text of two commands of the human
monitor. If that changes, such a move fails and loses nothing.
