# A failed restart recorded the flock as stopped

**Found** by a tester (a model). Nothing tried again, `status` was ok, and a failover started no VM, in 2 of 2 runs.

**Cause.** A launch in which nothing starts clears the flock's mode. That suits a command, whose caller sees the error.

**Fix.** The VMs stay owed, are tried again, and are named by `status`. See [What should run](../what-should-run.md).

**Cost.** None.

**Test.** The case of this name.
