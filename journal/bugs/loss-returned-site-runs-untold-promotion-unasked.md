# A site that was down ran a promotion that nobody had heard of, unasked

**Found by** a tester (a model). Two sites confirmed writes, and every `--force` had been true.

**Cause.** Such a flock waited for no partner, since none takes this site for its home. But a third site with a copy can have been promoted while this one was down.

**Fix.** It waits for every partner but the one that it was taken from. With two sites that changes only a restored home's promotion of its own flock, which its standby may have failed over.

**Left.** The same tester showed that the former home promotes after all, by `promote --force` after its own restore. Waiting for it too would stop a failover's launches
at any 7 s of trouble in the catalog, until `site resume --force`. That is the likelier harm, so this is among [the limits](../../docs/limits.md#two-writers).

**Test.** The case of this name.
