# Root's node booted no guest if it lay in a user's closed home

Found by a tester, a model, in the unreleased [confinement](../confined-guests.md).

**Cause.** Root enters such a folder only by a capability, which it loses in the cell.

**Fix.** While it still has that, it covers the folder, and puts back the files that QEMU needs.

**Test.** The case of this name.

**Cost.** A third copy of the mount table for each boot there.
