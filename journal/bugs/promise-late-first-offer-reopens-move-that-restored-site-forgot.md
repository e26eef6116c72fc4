# A late first offer reopened a move that a restored site had forgotten

Found by a tester, a model. West took the repeated hand-over, and ran the flock beside the site that it had moved it to.

**Cause.** The offer was recorded as a new move, which has no mark.

**Fix and cost** are those of [a late offer that dropped the mark](promise-late-offer-makes-restored-site-take-hand-over-twice.md).

In the model such an offer's term could also fence a restored flock that had come back since. So a flock from a backup heeds it only after the source's answer.
By the code a copy's late offer can still do that, and the flock then needs `promote --force`. That was not tried.

**Test.** The case of this name, and `TrustLateOffers` and `HeedLateOffers` in `restore_model.rs`.
