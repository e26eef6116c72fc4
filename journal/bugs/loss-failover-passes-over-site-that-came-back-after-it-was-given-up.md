# A failover passed over a site that was given up and had come back

Found by a model while it designed [the list of sites](../list-of-sites.md).

**Cause.** Giving a site up went by its name, and lasted until this site paired with it again. Another could do so and move flocks there.

**Fix.** Pairing with a site that was given up, or rebuilt, is a new entry that all must store.

**Test.** The case of this name.
