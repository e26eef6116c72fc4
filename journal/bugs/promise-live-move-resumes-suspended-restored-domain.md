# A live move resumed a restored domain that was suspended

**Found by** a tester (a model) of the fixes to guests, before their release.

**How it showed.** A domain that `virsh restore` had brought back was suspended during its move, and ran at the destination.

**Cause.** The agent [adopted](wrong-saved-and-restored-domain-shows-as-off.md) the new QEMU without wishing it to run, so it took the pause for its own.

**Fix.** An adopted QEMU is given that wish, as under a new agent.

**Test.** `cases/guests/promise-live-move-resumes-suspended-restored-domain.py`.

**Cost.** None.
