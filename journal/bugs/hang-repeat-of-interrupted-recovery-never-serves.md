# A recovery that was cut off at its last step left a site that never served

**Found by** a tester (a model), failing each file write of `site recover` in turn.

**How it showed.** The repeat said `lost_nothing: true`. The node then abstained for good, and a third try failed.

**Cause.** The command replaced the log, and only then saved this node as the only seed. A lone voter waits for most of its seeds. The repeat saw a sound log of one voter, and saved none.

**Fix.** The seeds are saved first, and the log last. A try that ends between them has fenced the old catalog, so its repeat begins another epoch.

**Test.** The case of this name.

**Cost.** After such a try, the node's own list no longer names the old voters. Its log and the other nodes still do.
