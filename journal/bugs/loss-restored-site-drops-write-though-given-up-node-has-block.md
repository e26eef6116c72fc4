# A restored site dropped a write although a given-up node had its block

Found by a tester, a model. It took two damaged copies and the third's node given up, between a catalog restore and the first `gc`. `restore` then left a flushed write out of `salvaged-…`.

**Cause.** In that time the site forgot which nodes it had given up, so it called the chunk lost.

**Tried, and undone.** Only remembering them. Every chunk that had been collected since the backup then seemed to be on that node, and [no busy flock could be restored](hang-given-up-node-wedges-restored-flock.md), with just one node dead.

**Fix.** The site remembers them, and a restore marks each of the backup's disks until a survey finds its flock's present state whole. A disk with no mark
waits for the node, as in any site. One with the mark is [set aside](loss-backups-disk-drops-write-though-given-up-node-has-block.md).

**Test.** The case of this name.

**Cost.** While a node is given up, `status` names what was collected since the backup as out of reach, and does not list it under `damaged`. A disk that is made from such a
snapshot has no mark, so once it is written to, its `restore` waits until the node is back or removed.
