# Write-zeroes with `NO_HOLE` sets no space aside

**Open.** Known from the code, and reproduced by a model. On nodes of 256 MiB, zeroing 320 MiB succeeded, and a write at 145 MiB then got `ENOSPC`.
The manual says that it can, but the NBD protocol says that later writes to such a range must not fail for lack of space.

**Cause.** Nothing is overwritten in place. Each write takes new space in a journal and then in a chunk, and the old space comes back only at collection, if no snapshot has it.

| Option | Why not |
|---|---|
| Reserve the range's size | The second write to each block would need as much again, so no amount is enough |
| Have such writes wait for room | Writes are promised `ENOSPC` on a full site, and the ranges would need recording in every map |
| Refuse the flag | The protocol says that a server which offers write-zeroes must support it |
| Stop offering write-zeroes | The only way within the protocol. But 0.6.0's manual promises the command, so programs that follow it would break, and the zeros that clients would then send reserve nothing either |

**Test.** `cases/promise-no-hole-sets-no-space-aside.py`, expected to fail.
