# `prune` took a new snapshot for examined, by its name

Found by a tester, a model, as a gap in [an earlier fix](loss-prune-counts-new-snapshot-of-damaged-state.md). After `rm @night` and `snapshot @night` of a damaged state, it deleted the only sound snapshot.

**Cause.** The damage record names the newest snapshot that was examined, and kept that name after its deletion.

**Fix.** `rm` and `prune` clear it as they delete that snapshot. A schedule's names are never used again.

**Cost.** One more read in each.

**Test.** The case of this name.
