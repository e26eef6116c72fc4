# `stop` fails for a hypervisor that had ended unseen

**Open.** Found by a model while it fixed [a related fault](wrong-failed-stop-leaves-hooked-guest-off-as-running.md). A hypervisor that is no QEMU ends without dialling an
agent that has restarted. A later `stop` waits for all of `--timeout` and fails. The start hook then boots the guest, after which `stop` works. `--force` works at once.

**Cause.** The agent sees just the same when a relay has ended and its guest is slow to shut down. 0.6.0 did not wait, and [lost such a guest's writes](loss-stop-hook-is-not-awaited-after-agent-restart.md).

**Why it stays.** Counting that end would bring the loss back for a relay that outlives its connection. See [the design](../absent-guests.md).

**Test.** `cases/promise-stop-fails-for-hypervisor-that-ended-unseen.py`, expected to fail.
