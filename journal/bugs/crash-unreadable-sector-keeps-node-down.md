# One unreadable sector kept a node from starting

Found by the assumptions tester, a model. With a bad sector in `catalog.redb` or early in a journal segment, the node
exited at every start.

**Cause.** Both took damage to mean wrong bytes. A bad sector gives EIO, as does any flipped bit on btrfs.

**Fix.** The catalog counts EIO, and a spoilt version byte, as damage. A segment reads as zeros where it is unreadable,
so its other entries still count. One whose header cannot be read is passed over but kept, since the fault may pass.

**Test.** `cases/crash-unreadable-sector-keeps-node-down.py`, `an_unreadable_sector_and_a_spoilt_version_are_damage` and
`an_unreadable_sector_costs_only_its_own_bytes`.

**Cost.** A segment with an unreadable header keeps its space until it is deleted by hand. The log names it at each
start.
