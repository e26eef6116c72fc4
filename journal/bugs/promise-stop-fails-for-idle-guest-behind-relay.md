# `stop` fails once for an idle guest behind a relay

Found by a model while it fixed [a related fault](wrong-failed-stop-leaves-hooked-guest-off-as-running.md). After an agent's restart, the guest obeys the stop hook
without dialling again. `stop` fails at `--timeout`, the start hook boots the guest, and a second `stop` works.

**Cause.** The agent knew only the relay, which ended when it was hung up on.

**Fix.** The agent no longer guesses which client is the hypervisor, and asks the status hook, which the case now has. See [the design](../guest-is-off-on-proof.md).

**Test.** `cases/guests/promise-stop-fails-for-idle-guest-behind-relay.py`.
