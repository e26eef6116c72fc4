# A move fails if its destination fills during the boot set or the last changes

Listed by the model that made [rounds wait for room](promise-complete-move-fails-when-site-fills.md). **The code is unchanged.**

**How it shows.** In both steps the job fails with the code `full`. The flock runs at its source with its writes, and moves once there is room.

**Why it stays.** [The manual](../../docs/moves.md#when-something-fails) promises this for a lack of room before the hand-over. Waiting was not tried: a stopped flock, or one with
`--within`, would be handed to a full site, and in the last changes the guests would stay down for longer.

**Test.** The case of this name holds the product to the manual, and has never failed.
