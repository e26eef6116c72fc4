# A damaged inode in the index or the journal kept a node down

**Open.** Found by the tester, a model, that found [the same for a pack](hang-damaged-inode-keeps-node-down.md). The node exited at its start with "Bad message".

**Cause.** A damaged index is deleted before it is rebuilt, and such a file cannot be deleted. The journal took only `EIO` for an unreadable segment.

**Attempt.** The index's folder was renamed if it could not be deleted, and the journal shared the store's list of errors. The case passed. It was part of the fix for packs, and was undone with that.

**Test.** The case of this name, which is expected to fail.
