# A failback left a flock whose hand-over was failed over

A tester (a model) of plans and protection found it.

**How it showed.** West died at an evacuation's hand-over, and east took the flock back by a failover. The next evacuation's failback left it.

**Cause.** East noted where the flock was displaced from only once west had answered, so it took the return for a displacement.

**Fix.** The move stores that when it begins, for the term of its hand-over. See [what is owed](../what-is-owed.md).

**Test.** The case of this name.

**Cost.** None.
