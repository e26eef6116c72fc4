# `verify` recorded nothing for a snapshot whose flock had run since

Found by a tester of the fixes, a model. [An earlier fix](wrong-verify-of-deleted-flock-reports-loss.md) caused it. `copy` accepted a snapshot that `verify` had just found damaged.

**Cause.** The check that the name still meant the same snapshot compared boot profiles too, and `verify` borrows those of the present disks.

**Fix.** It compares only the VMs and their disks.

**Test.** The case of this name. **Cost.** None.
