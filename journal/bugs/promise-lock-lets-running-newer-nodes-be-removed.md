# Locks let running storage nodes be removed after a restore

**Found by** a tester (a model) of the operator's tools. Three nodes that were newer than the backup were removed while they ran, and a locked snapshot was damaged.

**Cause.** The guard looked only at the catalog's members, and before the removal's transaction.

**Fix.** It runs inside that transaction, and covers nodes that the backup lacks. It also dials the node, which may run without having found the catalog. That can cost a forced removal 4 s under a lock.

**Test.** The case of this name.
