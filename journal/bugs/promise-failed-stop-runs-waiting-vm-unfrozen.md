# A `stop` that timed out ran a waiting VM, which snapshots then did not freeze

Found by a tester, a model, in [the fix that spares a waiting VM the freeze](promise-waiting-vm-with-freeze-fails-every-snapshot.md).

**Cause.** A shut-down that timed out set the guest running, even one that had not begun. It kept its mark, which the freezer trusts.

**Fix.** Such a guest goes back to waiting.

**Test.** The case of this name.

**Cost.** None measured.
