# With no hooks, `stop` fenced an idle hypervisor 18 s after an agent's restart

**Fix.** The grace is gone. A client counts until it has left cleanly, or is known to be no relay and has ended. See [the design](../guest-is-off-on-proof.md).

**Test.** `cases/guests/loss-stop-fences-idle-client-without-hooks.py`.
