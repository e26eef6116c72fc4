# The audit log must name each flock of an evacuation

It includes a flock that appeared meanwhile, and checks that no project sees another's.

**Cause and fix.** This is a further case for [the entry that has both](wrong-audit-misses-what-a-plan-moves.md).

**Test.** [The case of this name](../../cases/tenants/wrong-audit-misses-what-an-evacuation-moves.py).
