# With two nodes full and one down, a stalled copy fails cycles

**Open.** It is the cost of [a fix for P4](promise-gc-sweeps-copy-whose-owners-are-full.md), and was found by the model that made it. It takes a copy whose maps have yet to arrive, and
a storage node's restart or a change of layout since the two filled.

**Cause.** If the two own a page with the node that is down, a page that has not arrived looks just like one whose second copy the restarted node lost.

**Why it stays.** Three ways were weighed, by reasoning alone.

- Checking that each page has two copies before the site settles reads every index, and fails on the pages of writes that the full nodes refused.
- Having full nodes take pages into their slack does nothing for a disk that something else has filled.
- Believing them about transfers that began after the restart misses the pages that a transfer finds already there.

Cancelling the copy lets cycles run, as does starting the node.

**Test.** The case of this name, which is expected to fail.
