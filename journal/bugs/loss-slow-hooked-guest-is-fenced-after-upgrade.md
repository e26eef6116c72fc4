# After an upgrade, a plain move fenced a hooked guest that was slow to shut down

Found by a tester, a model. The guest had been launched on 0.6.0, and took 24 s before it touched its disk.

**Cause.** [The wait for a guest that has yet to dial](loss-stop-hook-is-not-awaited-after-agent-restart.md) gave one with no ticket only 18 s.

**Fix.** While no client has come since the agent started, the one that was connected is awaited for all of `--timeout`, and the stop then fails.

**Test.** `cases/guests/loss-slow-hooked-guest-is-fenced-after-upgrade.py`.

**Cost.** It made [the stop of an idle guest fail](wrong-failed-stop-leaves-hooked-guest-off-as-running.md), and left
[the same loss after another client's visit](loss-stop-fences-absent-guest-after-a-probe.md).
