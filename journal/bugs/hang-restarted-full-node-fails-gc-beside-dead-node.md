# A full node that had restarted failed collection beside a dead node

Found by a tester of the fixes, a model. It also took a stalled copy.

**Cause.** A full node cannot catch up until there is room, so its word that a page is absent did not count. The walk then needed every node.

**Fix.** Once [the site has settled](../unsettled.md), each owner with room has whatever the full node can have forgotten. So a cycle counts the full node's denial
[beside that of such an owner](promise-gc-sweeps-copy-whose-owners-are-full.md), unless it has lost that page since its start. A site of three storage nodes records no restarts, and is as it was.

**Test.** The case of this name. In `ballot_model.rs`, `Settling` lets the node that forgot be among the full.

**Cost.** None beyond that of the other fix.
