# A restored site drops a write although a given-up node has its block

**Open.** Found by a tester, a model. It takes two damaged copies and the third's node given up, between a catalog restore and the first `gc`. `restore` then leaves a flushed write out of `salvaged-…`.

**Cause.** In that time the site forgets which nodes it has given up, so it calls the chunk lost.

**Tried, and undone.** Remembering them. Every chunk that had been collected since the backup then seemed to be on that node, and [no busy flock could be restored](hang-given-up-node-wedges-restored-flock.md), with just one node dead.

**Not tried.** Forgetting them only for states that come from the backup.

**Test.** The case of this name, which is expected to fail.
