# A damaged inode in the index or a journal kept a node down

Found by the tester (a model) that found the same for a pack. The node exited at each start.

**Cause.** A damaged index was deleted before its rebuild, and ext4 refuses to delete such a file. For a segment, only `EIO` counted as unreadable.

**Attempt.** The fix below was first made as part of that for packs, and was undone with it.

**Fix.** The index's folder is moved aside first. Segments share [the packs' test](hang-damaged-inode-keeps-node-down.md) of what is unreadable.

**Test.** [The case](../../cases/storage/hang-damaged-index-or-journal-inode-keeps-node-down.py).
