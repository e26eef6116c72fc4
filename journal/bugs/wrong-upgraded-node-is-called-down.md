# A node of another release was called down

**How it showed.** `status` advised starting or removing a node that ran, and no log said why it was not heard.

**Cause.** Only the text of a failed dial named the protocols, and most callers drop that.

**Fix.** Each endpoint notes a dial that finds another protocol, and logs it once. `status` dials the nodes that seem down, for up to 0.1 s, and names those. A site that still runs 0.9.0 cannot do so, so there only the upgraded node's log tells.

**Test.** The case of this name.
