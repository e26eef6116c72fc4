# A snapshot is called lost while nodes that were given up have it

**Open.** Found by a model, while fixing [the same for an owner that restarted](loss-ten-minutes-down-gives-up-the-last-copies.md).

**Cause.** An owner that was paused or cut off does not know what it missed. Only the other two do, and they are down. After ten minutes
both are given up, and the survey names the snapshot as damaged. `status` then says to start them first, and a plain `node remove` refuses them.

**Why it was left.** Never giving up two owners of a partition would leave a site with two dead nodes unrepaired, which the manual rules out.
The planner's memory of outages does not serve, since the paused node may be the planner. Not tried: a catalog record of every outage.

**Test.** `cases/wrong-snapshot-called-lost-while-given-up-nodes-have-it.py`, expected to fail.
