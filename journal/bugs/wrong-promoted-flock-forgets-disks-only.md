# A promoted flock forgot `--disks-only`

**Cause.** Only a move carried the mode, so a failover booted served flocks under the wrong hypervisor.

**Fix.** Every copy carries it, and the first `launch` after `promote` keeps it.

**Test.** The case of this name.
