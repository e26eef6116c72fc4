# A failback left flocks behind, and said `done`

A model that played an operator got one flock of five back. The others had once been evacuated to the site that was then lost.

**Cause.** A failover or an evacuation to an earlier site counted as a failback, and wiped the way back.

**Fix.** Only a failback does that, and it names each flock that it leaves. See [accounting for every flock](../every-flock.md).

**Test.** The case of this name.
