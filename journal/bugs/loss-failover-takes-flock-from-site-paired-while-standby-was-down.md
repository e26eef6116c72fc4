# A failover took a flock from a site that had joined while the standby was down

Found by a model that studied the losses of 0.9.0.

**Cause.** West had never heard of north. North's promise bound it only to its own partners.

**Fix.** A site joins [the list of sites](../list-of-sites.md) only once every other has stored it.

**Test.** The case of this name.
