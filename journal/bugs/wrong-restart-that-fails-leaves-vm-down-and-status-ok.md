# One failed start left a VM down for good

**Found** by a tester (a model). The start hook failed once, and `status`, `ls` and `site relaunch` saw nothing wrong, in 4 of 4 runs.

**Cause.** A restart was forgotten once its job was recorded.

**Fix.** The VM stays owed, and is tried again on another host. See [What should run](../what-should-run.md). The audit entry still records only that the VM was taken, and names the job.

**Cost.** None.

**Test.** The case of this name.
