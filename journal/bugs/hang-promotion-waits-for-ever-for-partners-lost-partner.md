# A promotion's job waited for a lost site two pairings away

Found by a tester of the fixes, a model. If the old home was also paired with a lost third site, the `promote` job stayed `stalled`, and could not be cancelled.

**Cause.** The job waited until its news had been [passed on](promise-promotion-is-done-without-telling-the-home.md) to every partner's partner.

**Fix.** Once it has found the old home, it [passes over](../canvass.md) a silent site that is not known to hold the flock.

**Test.** The case of this name, and `relay_model.rs`.
