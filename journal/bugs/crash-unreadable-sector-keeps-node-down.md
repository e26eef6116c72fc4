# One unreadable sector kept a node from starting

Found by the assumptions tester, a model. With a bad sector in `catalog.redb` or early in a journal segment, the node
exited at every start.

**Cause.** Both took damage to mean wrong bytes. A bad sector gives EIO, as does any flipped bit on btrfs.

**Fix.** The catalog sets aside a file that it cannot read, or whose version byte is spoilt. A segment is opened by its
header alone, and one that cannot be read is kept and reported as a fault.

**Test.** `cases/storage/crash-unreadable-sector-keeps-node-down.py`, and
`a_spoilt_version_is_damage_and_an_unreadable_sector_may_not_be`.

**Not taken.** The first fix took EIO for damage, and read such sectors as zeros. That lost data to errors that pass:
see the two `loss-passing-read-error-…` entries on the catalog and on journal segments.

**Cost.** A segment with an unreadable header keeps its space until it is deleted by hand. A copy with a bad sector was
of no use in piecing a journal together, which is [now fixed](hang-bad-sectors-in-different-places-lock-a-journal.md).
