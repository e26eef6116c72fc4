# A lost sector held up a launch, and VMs that did not need it

Found by a tester, a model.

**Cause.** It came of [having a launch wait for a boot that is put off](promise-vm-runs-before-the-put-off-guest-it-comes-after.md). The job kept the flock's lock, and started no later wave.

**Fix.** That change was undone.

**Test.** The case of this name.
