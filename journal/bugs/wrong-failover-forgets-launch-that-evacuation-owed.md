# A failover forgot the launch that an evacuation owed

A tester (a model) found it while trying to break this release's fixes of plans.

**How it showed.** An evacuation could not start a flock at west, which then died. The failover back left it stopped.

**Cause.** Only west knew what was [owed](../what-is-owed.md).

**Fix.** Its bulletin says so.

**Test.** The case of this name.

**Cost.** None.
