# A token defeated locks by making a node

**Found by** the model that designed [locks](../locks.md), which listed it as a limit.

**Cause.** An admin's or a join token enrolled any machine, and a node can write every record.

**Fix.** While a lock binds, the join's transaction refuses a key that the site does not know. `node admit`, which takes a node's own key, makes it known. It costs one more step for each new node of such a site.

**Test.** The case of this name.
