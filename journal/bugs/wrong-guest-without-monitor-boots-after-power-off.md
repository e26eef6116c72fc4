# A guest that had lost its monitor booted again after its power-off

Found by a tester, a model, which followed the advice in the VM's `error`.

**Cause.** A QEMU that has gone with no word is taken to have gone with its host. One without a monitor can give no word.

**Fix.** The end of such a process is the guest's end. The process is noted in the launch's new folder, so that holds too if no agent is running then.

**What is left.** If it ends before any agent has seen it without its folder, nothing tells that from a reboot of the host.

**Test.** The case of this name. The fix costs nothing.
