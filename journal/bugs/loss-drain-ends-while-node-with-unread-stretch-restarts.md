# A drain ended while its node restarted

**Cause.** A drain ended when no node reported work, which a silent node never does. `remove` then took an empty index for an empty disk.

**Fix.** A drain ends on the node's own record, which it writes only with no chunk and no unread stretch. Without it, `remove` must find every pinned chunk elsewhere. [Proof of absence](../proof-of-absence.md) has the design.

**Test.** `cases/storage/loss-drain-ends-while-node-with-unread-stretch-restarts.py`.
