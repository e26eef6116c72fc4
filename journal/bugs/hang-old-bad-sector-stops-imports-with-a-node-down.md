# An old bad sector stopped imports once another node was down

Found by a tester, a model, with three storage nodes.

**Cause.** A fix made a node with an unread stretch as unsure as a blank one at every start, also long after its chunks had been repaired.

**Fix.** [The change that caused it](hang-damaged-inode-keeps-node-down.md) was undone.

**Test.** The case of this name. **Cost.** That bug is open again.
