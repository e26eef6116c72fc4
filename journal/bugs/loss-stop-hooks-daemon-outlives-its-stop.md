# A daemon that a stop hook began outlived its `stop` and its agent

**Fix.** The hook's subreaper ends it when the agent's socket closes, or at the time limit. See [the design](../guest-is-off-on-proof.md).

**Test.** `cases/guests/loss-stop-hooks-daemon-outlives-its-stop.py`.
