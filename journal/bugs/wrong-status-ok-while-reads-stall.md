# `status` said `ok` while reads stalled

**Cause.** It asked only storage nodes, and only whether they were up and had their copies.

**Fix.** It asks each host for its stalled disks. [The journal](../true-reports.md) has the options.

**Test.** The case of this name.
