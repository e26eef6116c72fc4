# `verify` of a wide flock did not begin while its guests wrote

Found by a model that read [the fix for exports](hang-snapshot-of-busy-wide-flock-cannot-be-used.md).

**Cause.** With no `@SNAP`, one transaction read and pinned every present disk. Any fold made it start over.

**Fix.** `verify` needs no single cut, so it pins a running flock's disks 32 VMs at a time.

**Test.** `cases/disks/hang-snapshot-of-busy-wide-flock-cannot-be-used.py`, which now verifies the flock too.

**Cost.** One more transaction for each 32 VMs.

## It came back under load

The case's `verify` passed its 30 s in two CI runs, at loads of about 190 and 260. It passed on a quiet machine.

**Cause, by reading.** Each transaction read its 256 disks, and then read, extended and rewrote one pin that grew to 8,000 roots. Those disks fold eight times a second, so on a slow machine few attempts got through.

**Fix.** Each part has a pin of its own, and reads its disks last. The case is unchanged. The gain was not measured by itself.

<!-- area: storage -->
