# After an upgrade, a plain move fenced a hooked guest that was slow to shut down

Found by a tester, a model. The guest had been launched on 0.6.0, and took 24 s before it touched its disk.

**Cause.** [The wait for a guest that has yet to dial](loss-stop-hook-is-not-awaited-after-agent-restart.md) gave one with no ticket only 18 s.

**Fix.** While no client has come since the agent started, the one that was connected is awaited for all of `--timeout`, and the stop then fails.

**Test.** `cases/loss-slow-hooked-guest-is-fenced-after-upgrade.py`.

**Cost.** If such a hypervisor has ended without ever dialling the new agent, the stop needs `--force`. If another client comes and goes
first, a guest of 0.6.0 is no longer awaited, and a hypervisor that is no QEMU for 18 s only.
