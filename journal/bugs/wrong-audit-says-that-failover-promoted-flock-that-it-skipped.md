# The audit log says that a failover promoted a flock that it skipped

A tester, a model, found `promote force` and `ok` for such a flock. [The entries for a plan's flocks](wrong-audit-misses-what-a-plan-moves.md) caused it.

**Cause.** A plan also lists the flocks that it passes over from the start.

**Fix.** Those get no entry.

**Test.** The case of this name.
