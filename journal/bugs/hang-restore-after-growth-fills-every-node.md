# Restoring a backup from before the site grew fills every node

**Found by** a model that tested restores. The backup's three nodes owned everything. Each newer node that joined again was given a share on top of what it had, and filled.

**Cause.** No move ended, since every receiver was full, and nothing was deleted until one did.

**Fix and cost.** Moves go in steps that fit, under [the rule for room](../room-for-moves.md). The backup's nodes can still fill until the others are back.

**Tests.** The case of this name, and `a_layout_from_before_the_site_grew_ends_level`.
