# Writes stop with no catalog and one storage node down

**Open. Found by** a tester (a model) of the fixes to restores. With the catalog down and one storage node of three dead, guests' writes wait after about a minute. In 0.8.0 they went on. Nothing is lost.

**Cause.** [The lease on the host's roster](../roster-lease.md), which keeps such a host from confirming writes after a restore.

**Why it stays.** The host sees the same in both cases: two storage nodes answer, and nothing else does. Only a restore that refuses until those two are called lost could let it write on, and the manual promises that restore too. Waiting is better than a loss. [The proof](../roster-lease.md#why-both-promises-cannot-be-kept) has the two histories.

**Test.** The case of this name, which is expected to fail.
