# `verify` of a wide flock did not begin while its guests wrote

Found by a model that read [the fix for exports](hang-snapshot-of-busy-wide-flock-cannot-be-used.md).

**Cause.** With no `@SNAP`, one transaction read and pinned every present disk. Any fold made it start over.

**Fix.** `verify` needs no single cut, so it pins a running flock's disks 32 VMs at a time.

**Test.** `cases/hang-snapshot-of-busy-wide-flock-cannot-be-used.py`, which now verifies the flock too.

**Cost.** One more transaction for each 32 VMs.
