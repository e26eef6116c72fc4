# A start that failed after a host's reboot left `status` ok

**Found** by a developer (a model), who looked for the mistake of [the failed restart](wrong-restart-that-fails-leaves-vm-down-and-status-ok.md) elsewhere.

**Cause.** Only a job that waited for a start heard of its failure. None waits after a reboot, or for a turn that comes after the launch has ended.

**Fix.** The host records the failure, and a link node makes the VM owed. See [What should run](../what-should-run.md).

**Cost.** Two commits for each start that fails.

**Test.** The case of this name.
