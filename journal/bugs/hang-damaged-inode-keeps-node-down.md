# One pack's damaged inode kept a node down

Found by a tester, a model, which flipped a bit in a pack's inode on ext4. The node exited at its start with "Bad message".
It did the same for [the index and a journal segment](hang-damaged-index-or-journal-inode-keeps-node-down.md), and still does for [some other files](hang-damaged-catalog-inode-keeps-voter-down.md).

**Cause.** `Packs::open` needed each pack's length. Also, only `EIO` counted as unreadable, and ext4 gives `EBADMSG` or `EUCLEAN`.

**Fix.** Those count too. A pack's length may be unknown, and is learned when it first opens. Its indexed copies are set aside and repaired.
What had yet to be replayed is a [gap](loss-read-error-in-replay-drops-chunks.md) without an end, so the pack is kept until it reads.

A node with a gap was also believed about absent chunks while one owner was down, though that one might have the only other copy.
It must now catch up from every owner first, as on an empty disk.

**Not taken.** Taking the length for zero: replay would note no gap, so compaction could delete a pack whose error was only passing.

**Test.** The case of this name, and `a_chunk_that_could_not_be_replayed_is_not_presumed_absent`.

**Cost.** If a node with a gap starts while another owner is down, whatever needs to know that a chunk is absent may wait for that owner.
A chunk whose every copy is unreadable counts as lost until one reads, as with `EIO`.
