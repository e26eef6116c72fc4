# A restore forgot nodes' racks

**Found by** a tester (a model) of storage. Racks that were given after the backup were gone, so a later snapshot was lost with one rack.

**Cause.** A node put its addresses and roles back in a restored catalog, and not its rack or weight. It then overwrote its own note of those with the backup's.

**Fix.** Only a join changes that note, and the node publishes it with its addresses. It costs nothing.

**Test.** The case of this name.
