# A failover took a flock that a lost third site had passed on

Found by a model that studied the losses of 0.9.0.

**Cause.** North was to answer for south. Once it was given up, nobody did.

**Fix.** No site on [the list of sites](../list-of-sites.md) answers for another.

**Test.** The case of this name.
