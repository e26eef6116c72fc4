# A returning node fills up, and rebalancing never ends

**Found by** a model that tested storage. A node that had been given up came back to a site that was 70% full.

**Cause.** It was given other partitions than it had, and kept the old ones until the move was over, for which it had no room.

**Fix and cost.** It gets what fits, deletes the old copies meanwhile, and then gets more, under [the rule for room](../room-for-moves.md).

**Tests.** The case of this name, and `a_node_that_returns_with_its_old_copies_gets_its_share_in_steps`.
