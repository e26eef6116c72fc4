# A launch of a waiting snapshot lacked its writes

Found by a tester (a model) of [open cuts](../open-cuts.md), which had brought it in. `launch` of such a snapshot in place succeeded on disks that lacked its last sectors.

**Cause.** It compared the disks with the snapshot's roots, to which those writes had yet to be added.

**Fix.** It is refused until they are, as a clone and a restore were.

**Test.** `cases/disks/wrong-launch-of-waiting-snapshot-lacks-its-writes.py`.

**Cost.** One catalog read, if the snapshot is arriving.
