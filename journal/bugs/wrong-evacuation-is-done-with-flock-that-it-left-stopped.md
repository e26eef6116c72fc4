# An evacuation carried off a flock that it had left stopped

**Found** by a tester (a model). A move failed, its guest did not start again, and the next try moved the flock as a stopped one, in 3 of 3 runs.

**Cause.** The failed start cleared the flock's mode, as an operator's `stop` does.

**Fix.** The VMs stay owed, so the next move starts them. See [What should run](../what-should-run.md).

**Cost.** None.

**Test.** The case of this name.
