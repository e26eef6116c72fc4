# A reader's exit let `stop` fence a guest behind a relay

Found by a tester of the fixes, a model. The reader had been connected when the agent restarted, and exited during the stop.

**Cause.** [The rule that a process's end counts](../absent-guests.md) caused this. It looked only at those that still ran, and the relay had ended.

**Fix.** If any process that was hung up on had ended already, or is unknown, the end of the others shows nothing.

**Test.** `cases/guests/loss-stop-fences-guest-once-an-earlier-reader-ends.py`.
