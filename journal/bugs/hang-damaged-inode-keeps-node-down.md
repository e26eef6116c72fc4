# One pack's damaged inode kept a node down

Found by a tester, a model, which flipped a bit in a pack's inode on ext4. The node exited at its start with "Bad message".
It did the same for [the index and a journal segment](hang-damaged-index-or-journal-inode-keeps-node-down.md), and for [some other files](hang-damaged-catalog-inode-keeps-voter-down.md).

**Cause.** `Packs::open` needed each pack's length. Also, only `EIO` counted as unreadable, and ext4 gives `EBADMSG` or `EUCLEAN`.

**Failed attempt.** Those errors were made to count too, and what such a pack had yet to replay became a [gap](loss-read-error-in-replay-drops-chunks.md) without an end.
A node with a gap was believed about absent chunks only once it had caught up from every owner. The case passed, but a tester, a model, found
[a loss](loss-drain-leaves-unread-pack-behind.md), [a site that stayed full](hang-mended-pack-is-never-read-on-full-node.md) and [stalled imports](hang-old-bad-sector-stops-imports-with-a-node-down.md).
It was undone, since a node that stays down loses nothing.

**Fix.** The same gap without an end, now that drains wait for gaps and a gap stalls no import. One function says which errors count as unreadable. A pack of unknown length stays
unreadable until the next start, so that nothing takes it for empty. A gap's chunks are taken in from the slack, as compaction's are, so a full node reads a mended pack.

**Not taken.** Taking the length for zero: replay would note no gap, so compaction could delete a pack whose error was only passing.

**Test.** The case of this name, and those three.
