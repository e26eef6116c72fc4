# A drain takes the room that a move has reserved

**Found by** a model that tested storage. A flock that fitted on four nodes stalled once one was drained.

**Cause.** Only transfers and imports read the reservations.

**Fix and cost.** Every plan leaves that room, under [the rule for room](../room-for-moves.md), and such a drain is refused. The other way round, the room that a transfer is offered leaves out what a move has yet to copy.

**Tests.** The case of this name, and `a_drain_leaves_reserved_room_alone_and_ends_once_that_is_released`.
