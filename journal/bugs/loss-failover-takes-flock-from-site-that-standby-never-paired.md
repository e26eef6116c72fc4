# A failover took a flock from a site that only the lost one was paired with

Found by a model that studied the losses of 0.9.0.

**Cause.** West had heard of north, but asked only its own partners, and those that it knew to have held the flock.

**Fix.** Every site on [the list of sites](../list-of-sites.md) must answer or be given up.

**Test.** The case of this name.
