# A hooked guest that was given up ran on

**Found** by a tester (a model). Its host returned and ran no stop hook, in 3 of 3 runs.

**Cause.** A give-up was a plain forced stop, which left no record for the hook.

**Fix.** [One way to take a VM](../taking-a-vm.md).

**Cost.** None.

**Test.** The case of this name.
