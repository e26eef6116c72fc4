# `ok-to-stop` ignored a full node

Found by the tester "operator", a model. With one of three storage nodes full, `ok-to-stop` approved a second. The guest's next write got ENOSPC.

**Cause.** It counted the other owners that were up and in step, whether or not they could take a write.

**Fix.** It refuses a node that is one of the last two with room. A node that is full itself may stop, since writes do not depend on it.

**Test.** `cases/storage/wrong-ok-to-stop-ignores-full-node.py`, which needs a real full disk, and fails on 0.6.0.

**Not chosen.** Refusing whenever any node that shares its chunks is full. A wholly full site could then never be upgraded.

**Cost.** None. A disk under 512 MiB can still refuse journals without counting as full.
