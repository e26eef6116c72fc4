# `status` was ok while several nodes' names did not resolve

It is one half of [an open bug](wrong-two-nodes-whose-names-are-gone-count-as-up.md), which a model found. A node that restarted could not reach them, and nothing said why.

**Cause.** A missing name either took its node down or was passed over.

**Fix.** A node notes in its record that, twice running, no witness reached it and one could not look it up. `status` is then degraded, is not `healthy`, and names it. Nothing else reads that note.

**Failed attempt.** At first `healthy` and its metric stayed true, as a tester, a model, noticed. A script that waits for that before each restart would have gone on.

**Not taken.** Having `status` look up every name, which would hang it in an outage of DNS.

**Test.** The case of this name.

**Cost.** An optional field in a node's record. A witness counts only if the node can dial it, so `status` says nothing if no name at all resolves.
