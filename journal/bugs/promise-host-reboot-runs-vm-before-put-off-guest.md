# After a host's reboot, a VM runs before a guest that it comes after

**Open.** Found by a tester, a model. The agent's `resume` has [the same fault as a launch](promise-vm-runs-before-the-put-off-guest-it-comes-after.md), whose fix was undone. None was tried here.

**Test.** The case of this name, which is expected to fail.
