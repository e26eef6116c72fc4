# After a host's reboot, a VM ran before a guest that it comes after

Found by a tester, a model. The agent's `resume` had [the same fault as a launch](promise-vm-runs-before-the-put-off-guest-it-comes-after.md), and has the same fix.

**Test.** The case of this name.
