# A promotion waited for a lost third site if the old home had deleted the flock

Found by a tester of [the canvass](../canvass.md), a model.

**Cause.** A site that had deleted a flock did not remember whether it was its home, or had moved it to the silent site.

**Fix.** A home records the term in which it deletes a flock, and who held its snapshots. It then testifies as if it were still live in that term. It does not for a flock that awaits confirmation,
or whose promotion is taken back. A catalog restore drops the record.

**Test.** The case of this name. `relay_model.rs` has the rule, and catches a copy's deletion passing for it as `TrustAnyDeletion`.

**Cost.** At a paired site, one small record stays for each such flock that had a snapshot copied or deleted.
