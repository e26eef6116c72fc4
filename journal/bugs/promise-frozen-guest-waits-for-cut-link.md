# A frozen guest waited for a cut link

Found by the tester `crashes`, a model. A snapshot of an arriving flock kept a guest's file systems frozen for the full
20 s, and later failed because they had thawed.

**Cause.** The freeze lasted until the cut was stored, which can wait for the link.

**Fix.** Guests are thawed as soon as every host has noted its disks' positions. That also helps where storage is slow.

**Test.** The case of this name.

**Cost.** None.
