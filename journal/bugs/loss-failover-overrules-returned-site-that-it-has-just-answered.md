# A failover overrules a returned site that it has just answered

Open. **Found by** a tester (a model). The case of this name has the steps.

**Cause,** reasoned and not confirmed. The standby tells the returned site that nothing was taken, but its vigil counts only its own calls, which a one-way cut drops.

**What to try.** Let that answer end the vigil, in the transaction that a promotion reads.
