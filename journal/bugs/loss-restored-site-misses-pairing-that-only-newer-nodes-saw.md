# A restored site misses a pairing that only newer nodes saw

**Cause.** Flocks waited only for the backup's nodes. A newer one's report stopped them again, but could come late.

**Fix.** Before it reports, a node asks those that its folder names and the backup lacks. See [the census](../census.md).

**Test.** The case of this name.
