# A quota refused `rm`

Found by a tester of the core, a model. `rm` of the round that a move was bringing failed for want of a snapshot's quota.

**Cause.** That ends the move, whose earlier rounds then count as snapshots until they go. Every command checked the quota, whatever it did.

**Fix.** `rm` and `prune` do not check it.

**Test.** `cases/tenants/promise-quota-refuses-rm-of-arriving-round.py`.

**Cost.** None.
