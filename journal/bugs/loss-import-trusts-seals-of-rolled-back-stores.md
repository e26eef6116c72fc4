# An import trusted seals over stores that had gone back

Found by the tester "history", a model.

**How it showed.** Three of six nodes returned with older folders, and the next import of an image that they had forgotten was
unreadable.

**Cause.** Only an empty store was reported, and a store cannot tell that it is old.

**Fix.** Every start is recorded until the node has caught up. If that leaves a partition fewer than two other owners, all seals
are voided. No survey follows, or each restart of a site would show as `at_risk`. Recording each store's position in the catalog
was rejected: it misses the last moments before a power cut.

**Test.** `owners_that_restart_together_void_every_seal_and_one_alone_does_not` in `crates/site/src/tests/faults.rs`.

**Cost.** A new table, `restarted`. After two owners restart together, imports and transfers look for each chunk until a cycle has
resealed the maps. Not measured.
