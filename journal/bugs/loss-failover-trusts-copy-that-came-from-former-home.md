# A failover trusted a copy that a former home had sent

**Found by** a tester (a model) of [the promise about each flock](../failover-evidence.md#a-promise-about-each-flock), which caused it. No release has this bug.

**How it showed.** South sent west an old snapshot while both were cut off from east, the home. East moved the flock to north along a new pairing, and west failed it over.

**Cause.** I took a snapshot from the home of its own term as proof that the present home knew of the copy.

**Fix.** The promise counts only for a flock that has crossed between the standby and the lost site itself.

**Test.** The case of this name.

**Cost.** Between a move and the new home's first copy, a failover waits for every silent site.
