# A failed `stop` leaves a hooked guest off, and calls it running

**Open.** Found by a tester of the fixes, a model. After an agent's restart, an idle guest that is no QEMU obeys the stop hook and ends without dialling again. `stop` fails, and `show` says `serving`. `launch` starts it again.

**Cause.** The fix for [a slow guest that was fenced](loss-slow-hooked-guest-is-fenced-after-upgrade.md) waits for such a client, and only a QEMU's ticket ends with its process.
That fix stays, since the bug before it lost writes.

**Not yet tried.** Counting the guest as off once the hypervisor that its start hook ran has ended. A relay's process ending must not count.

**Test.** `cases/wrong-failed-stop-leaves-hooked-guest-off-as-running.py`, expected to fail.
