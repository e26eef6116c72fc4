# Repair overfills a lost node's rack mate

**Found by** a model that tested storage. Six nodes in three racks were six tenths full and one was lost. Its rack mate filled, and chunks stayed at two copies beside free space.

**Cause.** A rack with up to 42% of the weight got one copy of each partition, so the lone node was given a copy of everything.

**Fix and cost.** That gives way before it fills a node, under [the rule for room](../room-for-moves.md). Some partitions then have two copies in one rack.

**Tests.** The case of this name, and `a_small_rack_keeps_a_copy_of_everything_or_else_its_share`.
