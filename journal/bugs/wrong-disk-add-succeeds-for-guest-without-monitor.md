# `disk add` succeeded for a guest that could not be given the disk

Found by a tester, a model, after it emptied a run folder. `disk resize` did the same.

**Cause.** No monitor was taken for no guest.

**Fix.** The command fails, and says that the VM gets the change at its next launch.

**Test.** The case of this name. The fix costs nothing.
