# A libvirt guest got no disks once the run folder was emptied

Found by a tester, a model. 0.8.0 has it too.

**Cause.** The launch's folder was made again for the agent's user alone. Only a start opened it to the group.

**Fix.** Finding a hook's QEMU opens it too.

**Test.** The case of this name. The fix costs nothing.
