# A guest that landed on a draining host stayed there

Left open by [the fix that counts such guests](promise-live-move-lands-on-drained-host.md).

**Cause.** A drain makes jobs for the guests that the host has when it begins.

**Fix.** A live move or drain that has brought guests to a draining host makes that host's job for them, in the transaction that
records their launch.

**What lost.** Choosing another host, which means sending all memory again. Failing the move, which a drain at the other site should not do.

**Test.** `cases/guests/promise-live-move-stays-on-draining-host.py`.

**Cost.** The guest pauses twice. `drain --wait` still fails while it is on its way.
