# A site freed what its own holes needed

A tester (a model) found it by crossing salvage with restores, in a random run.

**How it showed.** A salvaged flock moved back to its source, and the other site was restored. The source collected 12 MiB that its own running flock lacked.

**Cause.** Its own holes kept a need only if the other site had been given up, and not if that ceased to want it.

**Fix.** They keep it in either event, as a dormant one.

**Test.** The case of this name.
