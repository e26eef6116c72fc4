# A removed host left its guests running

Found by the tester "newcomer", a model. A host's agent came back after `node remove --force`, learnt that it was
removed, and exited. Its old guest ran on beside the new one.

**Cause.** Only an agent that could read the catalog ended guests that were no longer its own.

**Fix.** A host that learns of its removal kills all its guests before it exits, and tries for ten minutes.

**Test.** `cases/guests/promise-removed-host-leaves-its-guests-running.py`.

**Cost.** None.
