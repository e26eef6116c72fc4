# Repair fills a site that is too small

**Found by** a model that fixed the other cases of [the rule for room](../room-for-moves.md), as a variant of them (K79). Four nodes were over eight tenths full, and one was lost.

**Cause.** The other three were each given everything, so they filled and the move never ended.

**Fix and cost.** By that rule repair stops at fifteen sixteenths, and `status` says that it needs room. Somewhat more chunks wait at two copies, and the site still takes writes.

**Tests.** The case of this name, and `repair_that_does_not_fit_stops_at_the_margin_and_goes_on_when_a_node_joins`.
