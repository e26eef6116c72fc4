# A damaged inode in the index or the journal kept a node down

Found by the tester, a model, that found [the same for a pack](hang-damaged-inode-keeps-node-down.md). The node exited at its start with "Bad message".

**Cause.** A damaged index is deleted before it is rebuilt, and such a file cannot be deleted. The journal took only `EIO` for an unreadable segment.

**Fix.** The index's folder is renamed if it cannot be deleted. The journal shares the store's list of errors, so it keeps the segment, tries it whenever it is asked for, and never calls it absent.

**Test.** The case of this name. It damages all three kinds of file on a site's only storage node, collects, mends them, and reads a snapshot and a flushed write back.

**Cost.** What is left of the old index keeps its space until it is deleted by hand.
