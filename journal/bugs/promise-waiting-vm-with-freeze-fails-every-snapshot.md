# A waiting VM with `freeze` failed every snapshot

Found by a tester, a model, in [the fix that makes VMs wait for a put-off guest](promise-vm-runs-before-the-put-off-guest-it-comes-after.md). Each snapshot of the flock failed with "its agent does not answer". No release has it.

**Cause.** A guest counted as off only if nothing listened on its agent's socket. A waiting VM's QEMU listens there before its guest has run.

**Fix.** A guest that has not begun counts as frozen. If it begins before the thaw, the cut is not saved.

**Test.** The case of this name, and `an_unbegun_guest_counts_as_frozen_until_it_begins`.

**Cost.** A snapshot at the moment when such a guest begins fails, and says to try again.
