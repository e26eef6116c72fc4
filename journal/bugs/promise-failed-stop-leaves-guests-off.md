# A failed stop left guests off after a node had restarted

Found by the tester "guests", a model. A link node or an agent restarted during `stop`. The command then failed at its
timeout, and the guest that had shut down stayed off.

**Cause.** Each attempt restarted only the guests that were on when that attempt began.

**Fix.** The agent marks a guest that is on when it is asked to go. Any failed attempt, and the job when it gives up,
restarts the marked ones (`host.power.v1`). The wait for a late power-off is a mark too, so it outlasts the agent.

**Test.** `a_failed_shut_down_boots_what_an_earlier_attempt_shut_down` in `crates/host/tests/agent`, and
`cases/guests/promise-failed-stop-leaves-guests-off.py`.

**Cost.** A new call. A guest whose host is away until the job has given up stays off until `launch`. A drain or live
move still forgets the wait for a late power-off.
