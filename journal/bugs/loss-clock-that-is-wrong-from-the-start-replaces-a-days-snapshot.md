# A clock that is wrong from a node's start replaces a day's snapshot

Open. **Found by** the model that fixed [the form with dates out of order](loss-slow-clock-replaces-yesterdays-snapshot.md). A site of one node started with its clock 23 hours behind. That day's snapshot was dated an hour after the last, which `prune --keep-daily 7` then deleted.

**Cause.** A day keeps its newest snapshot.

**No fix is possible from the site's own records.** They are the same as if the node had restarted and taken a snapshot an hour later, when the rule requires that deletion.

**Test.** The case of this name.
