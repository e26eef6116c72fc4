# An old domain ran on if libvirt returned after its agent

**Found** by a tester (a model). The agent came back 8 s before libvirt, and the domain was never destroyed, in 3 of 3 runs.

**Cause.** The packaged hook failed at once, and the agent deleted the record after three tries in 1.5 s.

**Fix.** The record stays until the hook succeeds or the guest is off, and `status` names it meanwhile. The packaged hook waits 20 s for libvirt. See [one way to take a VM](../taking-a-vm.md).

**Cost.** None.

**Test.** The case of this name.
