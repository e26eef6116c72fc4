# A guest that obeyed a failed `stop` unseen was not booted again

Found by a model while it fixed [the same fault for a guest that obeys in time](wrong-failed-stop-leaves-hooked-guest-off-as-running.md), which has the cause and the fix.
These guests ended after `--timeout`, or behind a relay, without dialling an agent that had restarted.

**Test.** `cases/guests/promise-guest-that-obeys-unseen-stays-off.py`.

**Cost.** A start hook can be run about 55 times for a guest that ignored the `stop` and uses no disk.
