# `stop` fails for a hypervisor that had ended unseen

Found by a model while it fixed [a related fault](wrong-failed-stop-leaves-hooked-guest-off-as-running.md). A hypervisor that is no QEMU ends without dialling an
agent that has restarted. A later `stop` waits for all of `--timeout` and fails. The start hook then boots the guest, after which `stop` works. `--force` works at once.

**Cause.** The agent sees just the same when a relay has ended and its guest is slow to shut down. 0.6.0 did not wait, and [lost such a guest's writes](loss-stop-hook-is-not-awaited-after-agent-restart.md).

**Fix.** The agent no longer guesses which client is the hypervisor, and asks the status hook, which the case now has. See [the design](../guest-is-off-on-proof.md).

**Test.** `cases/guests/promise-stop-fails-for-hypervisor-that-ended-unseen.py`.
