# A node deleted a whole pack that replaced a short copy

**Found by** a tester (a model).

**How it showed.** The node had started once on a copy of its packs. With the originals back, compaction deleted a snapshot's bytes.

**Cause.** The whole pack had the name of the short one, so its end counted as dead.

**Fix.** Checkpoints list each pack's length. What a closed pack gains is a gap, and is read before the pack can go. See [the decision](../files-that-are-away.md).

**Test.** The case of this name, and `the_end_of_a_pack_that_was_cut_short_is_taken_in_when_it_returns`.

**Cost.** One `statx` for each pack every 10 s.
