# A write waits for an election when the catalog's leader is paused

Open. **Found by** a model's [measurements](../guest-io.md#failed-nodes). With each of three nodes paused in turn, a write waited 1.4 to 1.7 s for one or two of them, and at most 0.35 s for the rest. Nothing is lost.

**Cause.** Leaving a silent node takes a commit, which waits for an election if that node led. That the slow ones led was not checked.

**Rejected, unbuilt.** Going on with two nodes and no commit: recovery would trust the shorter copy of the node that was left. A shorter election timeout would have busy machines elect without cause.

**Test.** The case of this name.
