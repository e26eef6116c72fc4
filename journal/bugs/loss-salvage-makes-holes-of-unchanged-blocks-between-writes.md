# A salvage made holes of unchanged blocks between writes

**Found by** a tester (a model). A guest wrote every second block of a stretch, and the source was lost after the move. The blocks between became holes too.

**Cause.** [Compaction](../compaction.md). A fold copies the live slices of a half-overwritten chunk into new chunks, so blocks that nobody wrote had names that the destination lacked.

**Fix.** Before it makes holes, a salvage cuts each missing chunk of a leaf out of the earlier snapshot's chunk in the same place, and keeps it if the fingerprint is right.
It tries chunks that a patch hides too, since a fold copies what lies under patches. It reads only chunks at least twice as long as the missing one, as only those are compacted.

That alone left some. A fold joined adjacent slices into one chunk, which could mix unchanged blocks with changed ones, and no fingerprint proves a part of a chunk. Each slice is now copied by itself.

**Left.** Slices that 0.9.0 joined since the last shared snapshot cannot be made again.

**Test.** The case of this name, and `an_earlier_map_and_the_pages_of_a_later_one_give_every_block_that_was_not_written`, which ages a disk and takes each cut as the earlier snapshot.
