# `stop` fails once for an idle guest behind a relay

**Open.** Found by a model while it fixed [a related fault](wrong-failed-stop-leaves-hooked-guest-off-as-running.md). After an agent's restart, the guest obeys the stop hook
without dialling again. `stop` fails at `--timeout`, the start hook boots the guest, and a second `stop` works.

**Cause.** The agent knew only the relay, which ended when it was hung up on.

**Why it stays.** The agent sees just the same while such a guest is slow and has yet to write, so going on would [lose its cache](loss-stop-hook-is-not-awaited-after-agent-restart.md). [The design](../absent-guests.md) has the options.

**Test.** The case of this name, which is expected to fail.
