# A failed `stop` left a hooked guest off while a reader had its disk open

Found by a tester, a model, with no fault. The guest obeyed, `stop` failed for the reader, and the guest booted only once the reader had left. 0.6.0 has it too.

**Cause.** Any client counted as the guest, even after the recorded hypervisor had ended.

**Fix.** After a failed shut-down, such a guest is in doubt. Its start hook, which does nothing to a guest that runs, is repeated until a hypervisor has come.

**Left as it is.** `launch` still runs the hook only once every client has hung up, since a tool may be writing to the disk of a guest that is off.

**Test.** The case of this name.

**Cost.** For a guest behind a relay that has ended, the start hook can run every 11 s for the ten minutes after a failed `stop`.
