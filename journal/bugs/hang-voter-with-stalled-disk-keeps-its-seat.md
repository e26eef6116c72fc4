# A voter with a stalled disk kept its seat

**Found by** a tester (a model) of the catalog. No spare replaced it, so one more death stopped the catalog.

**Cause.** Raft answers heartbeats from memory, and the leader took those for proof.

**Fix.** A voter whose write has taken 15 s withholds its answers, so the rules for a silent one apply. A leader in that state hands over. That covers a full disk too.

**Cost.** An idle voter syncs an empty write every 5 s, or its stall would go unseen.

**Test.** The case of this name.
