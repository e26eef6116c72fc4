# A forced stop left QEMU running when the agent had no descriptors

Found by the tester "assumptions", a model. `stop --force` succeeded, and the next launch started a second QEMU beside
the first.

**Cause.** Any failure to open the pid file or the monitor was taken to mean that QEMU had gone.

**Fix.** Only a missing file or a refused connection means that, and the kill is
[repeated](promise-domain-outlives-forced-move.md). A new agent that looks for its guests waits out a lack of
descriptors too.

**Test.** `cases/guests/promise-forced-stop-leaves-qemu-without-descriptors.py`.

**Cost.** None.
