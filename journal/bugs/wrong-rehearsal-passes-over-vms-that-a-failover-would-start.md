# A rehearsal passed over VMs that a failover starts

**Found** by a tester (a model). After a move whose launch had failed, the rehearsal called the flock stopped and passed it. The real failover tried its VM, and failed, in 3 of 3 runs.

**Cause.** A failover also starts the VMs that are owed a launch. Rehearsals and dry runs counted only those that run.

**Fix.** They take the list from `Flock::wanted_vms`, which has both.

**Cost.** None.

**Test.** The case of this name.
