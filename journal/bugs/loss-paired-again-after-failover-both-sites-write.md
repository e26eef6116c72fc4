# Two sites that were paired again both wrote one flock

A tester (a model) of plans and protection found it.

**How it showed.** East was failed over, given up, repaired and paired again. Both sites then confirmed writes to the flock, and both said `ok`.

**Cause.** Only a promotion's job told other sites of its term, and the unpairing ended that job.

**Fix.** Each site [compares terms](../comparing-terms.md) after each pairing, and `status` names a comparison that is owed.

**Tests.** The case of this name, and `pairing-again-fences-home-of-flock-that-moved-on`, in which the promoted site has no copy left.

**Cost.** Each pairing lists both sites' flocks, and `status` can wait 1.5 s for that.
