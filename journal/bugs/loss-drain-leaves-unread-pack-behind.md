# A drain left an unread pack behind

Found by a tester, a model. A site's only storage node ran with a pack's inode damaged. It was drained and removed with `status` ok, and a snapshot was gone.

**Cause.** A drain goes by the index, which lacks the chunks of a stretch that could not be replayed. A fix let such a node start.

**Fix.** [The change that caused it](hang-damaged-inode-keeps-node-down.md) was undone.

**Test.** The case of this name. **Cost.** That bug is open again.
