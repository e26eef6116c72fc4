# A failover waited for an unrelated site that had a partner of its own

**Found by** a tester (a model) of this release's fixes of plans.

**How it showed.** With the pairings east, west, north, south in a row and north down, west's failover of east failed, and named the step that gives north up.

**Cause.** It was the price of [closing a loss](loss-failover-trusts-pairings-heard-before-a-cut.md). South had promised west nothing, so it might have been paired with east during a cut, and have passed the flock to north.

**Fix.** Sites pass on every pairing that they hear of, and north's promise covers the whole way by which a flock has come. See [the design](../failover-evidence.md#a-promise-about-each-flock).

**Test.** The case of this name. `failover-spares-flock-that-came-by-far-pairing` shows that the loss stays closed.

**Cost.** A site learns the names of its partners' partners. North now refuses a flock that came by a far pairing while west is silent, if west holds it.
