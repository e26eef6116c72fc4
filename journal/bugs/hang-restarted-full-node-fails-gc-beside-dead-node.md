# A full node that has restarted fails collection beside a dead node

**Open.** Found by a tester of the fixes, a model. It also takes a stalled copy.

**Cause.** By the code, a full node cannot catch up until there is room, so its word that a page is absent does not count. The walk then needs every node.

**Not tried.** Counting its word for pages that were offered after its restart.

**Test.** The case of this name, which is expected to fail.
