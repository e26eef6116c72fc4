# The guests of a host that a forced move had fenced stayed `starting`

Suspected by a tester, a model. `move --force --when complete --max-pause` fenced a paused host's disks, and was cancelled. The host came
back and ended its guests. They stayed off, and `show` called them `starting`.

**Cause.** [Such VMs keep their assignments](promise-forced-bounded-move-needs-dead-host.md), but only an agent that was starting took those up.

**Fix.** An agent that has ended a fenced launch serves it again if the assignment stands and nobody holds its disks. A guest that was on boots, and one that was off stays so.

**What lost.** Showing them as `off`: a cancelled move must leave its flock running.

**Test.** `cases/guests/wrong-guest-of-fenced-host-stays-starting.py`.

**Cost.** Each guest boots once its own fence is noticed, and so not in `after` order. If the move goes on, it stops them again.
