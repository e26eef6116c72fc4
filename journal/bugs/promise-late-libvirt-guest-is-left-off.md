# A libvirt guest that obeys a failed stop late can stay off

**Open.** Found by a tester of the fixes, a model. It happened in 5 of about 28 late shutdowns, where an ended QEMU lingered for 1 to 2 s.

**Cause.** The agent runs the start hook once, and the hook does nothing while libvirt still lists the domain.

**Not tried.** Running the hook again until a hypervisor has dialled.

**Test.** The case of this name, which is expected to fail.
