# A waiting launch booted a guest that had powered off

Found by a tester, a model.

**Cause.** It came of [having a launch wait for a boot that is put off](promise-vm-runs-before-the-put-off-guest-it-comes-after.md). Each try began from the top.

**Fix.** That change was undone.

**Test.** The case of this name.
