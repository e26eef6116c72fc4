# A failover must spare a flock that left by a pairing which the standby does not know

It shows that waiting for fewer sites has not brought a second writer back.

**Cause and fix.** This is a further case for [the entry that has both](loss-failover-trusts-pairings-heard-before-a-cut.md).

**Test.** [The case of this name](../../cases/homes/failover-spares-flock-that-came-by-far-pairing.py).
