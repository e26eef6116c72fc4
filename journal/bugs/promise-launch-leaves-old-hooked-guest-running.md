# `launch` left the old hooked guest running

**Found** by a tester (a model). After `launch` had started the VM elsewhere, its old host returned and both guests ran, in 3 of 3 runs.

**Cause.** `launch` took the VM without the record for the stop hook.

**Fix.** [One way to take a VM](../taking-a-vm.md).

**Cost.** None.

**Test.** The case of this name.
