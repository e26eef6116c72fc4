# A failover's fence left libvirt's guests running

**Found** by a tester (a model). The old home called its fence done while its domain ran, and the failback then could not start the flock, in 5 of 5 runs.

**Cause.** Only restarts left the record by which a host runs the stop hook.

**Fix.** [One way to take a VM](../taking-a-vm.md), which every path uses. The fence does not wait for the hook. `status` names a guest that it fails to end.

**Cost.** A forced stop now runs the stop hook.

**Test.** The case of this name.
