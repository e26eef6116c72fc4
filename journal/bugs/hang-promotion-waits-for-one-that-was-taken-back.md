# A promotion that was taken back made later ones wait for a lost site

Found by a model that followed up a lead. The later job stayed `stalled` for a site that never had the flock.

**Cause.** [Taking a promotion back](promise-earlier-promotion-beats-later.md) left it among those whose jobs are open, for which [the canvass](../canvass.md) passes no site over.

**Fix.** The same transaction removes it. No other site has heard of it, and it has no writer.

**Test.** The case of this name. **Cost.** None.
