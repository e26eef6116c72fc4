# Several nodes whose names are gone count as up

Open. It is the cost of [the fix for a partial outage of DNS](hang-dns-outage-spares-only-catalog-nodes.md), and was found by the model that made it. A node that
restarts cannot reach them. `status` is degraded and [names them](wrong-status-omits-nodes-whose-names-are-gone.md), but the site does not go on without them.

**Cause.** Several missing names are taken for an outage, which is best ridden out on open connections.

**Why it stays.** Counting each missing name was tried first, and took a whole working site down. A look-up does not say which of the two faults it has met.

**Test.** The case of this name, which is expected to fail.
