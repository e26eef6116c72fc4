# A move prunes a former standby's history unasked

Open. **Found by** a tester (a model). The case of this name has the steps.

**Cause,** reasoned and not confirmed. Rules that were narrowed with no standby follow the flock to a site that was never counted.

**What to try.** Count at every site that holds the flock's snapshots, or let new rules spare what a site held before they were agreed for it.
