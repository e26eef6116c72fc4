# A late offer brought back a deleted flock

Found by the leads tester, a model. A link node held an offer while its job was cancelled and the flock deleted at both
sites, and then acted on it.

**Cause.** Only a schedule's offer was checked with the source before it founded a flock.

**Fix.** Every offer is.

**Test.** `an_offer_alone_brings_no_flock_to_a_site_that_has_none`.

**Cost.** One more round trip for the first copy or move of a flock to a site, before any guest stops; not measured. A
late offer of one snapshot is [a bug of its own](wrong-late-offer-revives-deleted-snapshot.md).

<!-- area: moves -->
