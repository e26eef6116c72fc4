# A failed `stop` left a hooked guest off, and called it running

Found by a tester of the fixes, a model. After an agent's restart, an idle guest that was no QEMU obeyed the stop hook and ended without dialling again. `stop` failed, and `show` said `serving`.

**Cause.** The fix for [a slow guest that was fenced](loss-slow-hooked-guest-is-fenced-after-upgrade.md) waited for such a client, and only a QEMU's end counted.
The guest counted as on, so it was not booted again either.

**Fix.** The end of a process counts if it ran when the stop hook began. If a `stop` fails with nothing known of the guest, the start
hook is run until one shows itself. [The design](../absent-guests.md) has the options that lost.

**Test.** `cases/guests/wrong-failed-stop-leaves-hooked-guest-off-as-running.py`, and `cases/guests/promise-guest-that-obeys-unseen-stays-off.py` for one that obeys late or behind a relay.

**Cost.** Such a `stop` takes up to 20 s longer than the guest does. For an idle guest behind a relay, the first `stop` still fails, and the second works.
