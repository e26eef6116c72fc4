# One node could speak under the name of another

**Found by** a model that read the code for [roles in certificates](../unfinished/trust.md). It was not shown on the programs, which never do it.

**Cause.** Heartbeats and announcements took the name from their body, and a voter relayed any call under its own name.

**Fix.** Both take the name from the certificate. A voter relays only reads and commits, which mean the same from any node. So a node that cannot dial the leader enters the roster only once it can.

**Test.** `a_voter_relays_no_call_that_goes_by_its_callers_name`, among the tests of the catalog.

<!-- area: tenants -->
