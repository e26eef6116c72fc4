# A third site's news of an old promotion fences a restored flock

**Open.** Found by a model that followed up a lead. A flock fails over and moves back, and its home is restored from a backup older than both. A third site has heard of
the promotion and not of the move. The flock is then a copy at every site, until it is promoted. There are never two writers.

**Cause.** The restored site passes over its own later term, which one partner tells it, and gives way to the older promotion, which the other does.
Passing promotions on, which is new in 0.7.0, gives that term even to sites that never had the flock. A late copy of an old snapshot spreads it too.

**Not tried.** Judging all partners' answers together, by the latest. A notice can come before those answers, and its sender
[takes the reply to mean that the site has given way](promise-restored-site-undoes-promotion-that-it-was-told-of.md). So this changes the rules for one writer, and needs a model with both restores and third sites.

**Test.** The case of this name, which is expected to fail.
