# A site of two forgot flushed writes when one node was lost

**Found by** the tester of guests' disks and storage (a model).

**How it showed.** After `site recover` on the second node, three of four flocks lacked their flushed writes.

**Cause.** Only snapshots waited for the second copy of the catalog's log. A flush rests on its segment being listed, and a fold deletes segments.

**Fix.** Saving a disk's record requires the second copy whenever its root or segments change. So do replacing a disk and both sides of a hand-over. See [the decision](../blind-restores.md#a-site-of-two).

**Test.** The case of this name.

**Cost.** In such a site each listing and fold takes a second commit, and shares none with other disks. While the second node is down they wait, even if it stores no data.
