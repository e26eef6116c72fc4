# After a catalog restore, a given-up node kept a flock from being restored

Found by a tester of the fixes, a model. [Remembering given-up nodes](../given-up-nodes.md) caused it. `restore` was unavailable until `node remove --force`.

**Cause.** The backup's root of a running flock has usually been collected. With an absentee that counted as out of reach, so no fence called it lost.

**Fix.** From a catalog restore until the first `gc`, the planner publishes layouts with no absentees.

**Test.** The case of this name.

**Cost.** Nodes that were given up before that `gc` are forgotten, so a chunk that only they have
[is called lost](wrong-snapshot-called-lost-while-given-up-nodes-have-it.md). A node that is given up after it still holds up such a `restore` until it is removed.
