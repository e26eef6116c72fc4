# A failover overruled a site that was copied to during a cut

A tester (a model) found it while trying to break this release's fixes of plans.

**How it showed.** While west was cut off, east was paired with north, copied there and died. North promoted the flock, and west's failover fenced it.

**Cause.** [The promise about pairings](../failover-evidence.md) covered only moves.

**Fix.** It covers copies.

**Test.** The case of this name.

**Cost.** Such a copy fails until west is back or given up.
