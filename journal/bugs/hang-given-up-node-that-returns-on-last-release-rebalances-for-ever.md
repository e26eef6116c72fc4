# `rebalancing` never ended after a given-up node returned under a planner on 0.6.0

Found by a tester of the fixes, a model. [Remembering given-up nodes](../given-up-nodes.md) caused it. `node drain --wait` hung.

**Cause.** `status` waited for the planner to strike the node off the layout's absentees, which one on 0.6.0 never does.

**Fix.** It waits for that only if the planner runs this release. It still waits for the node to hand its chunks over.

**Test.** The case of this name. **Cost.** The node stays an absentee until it is removed, the layout changes or the planner is upgraded.

<!-- area: storage -->
