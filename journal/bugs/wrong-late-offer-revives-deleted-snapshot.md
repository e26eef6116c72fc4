# A late offer could bring back a deleted snapshot

Found by a model, while fixing [the same fault for whole flocks](promise-cancelled-copy-revives-deleted-flock.md). It was not seen on a cluster.

**Cause.** The destination asked the source whether an offer still stood only if it lacked the flock.

**Fix.** It also asks if it lacks the snapshot and has deleted one that is no older. The question that [precedes every copy's commit](wrong-cancel-undone.md) stops the other late offers.

**Test.** `an_offer_alone_brings_no_deleted_snapshot_back`.

**Cost.** One more round trip for such an offer.

<!-- area: moves -->
