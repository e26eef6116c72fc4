# A stop gave up at the second restart of an agent

**Found by** the model that fixed [the forced stop](loss-forced-stop-asks-no-guest-while-agent-restarts.md), reading the plain one.

**How it showed.** A `stop` with most of its timeout left failed at a restart of one second.

**Cause.** Its 20 s of patience with a silent host ran from the first silence, and never began again.

**Fix.** It begins again whenever every host has answered, until the timeout.

**Test.** `cases/guests/promise-stop-gives-up-at-second-restart-of-agent.py`.

**Cost.** One more call to the hosts before each retry.
