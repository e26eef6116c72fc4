# Stops, snapshots and drains failed on a runner that was cut off from a host

Found by a tester, a model. With one of three link nodes cut from a host, 6 to 14 of 24 snapshots, stops and moves failed, and advised `--force`. Drains failed too.

**Cause.** A job went to another runner only after it had stalled for 5 s. These steps give up by themselves, so they never stall.

**Fix.** A failed cut, a shut-down that got no answer, and a failure to send running guests' memory now call `relief::seek`. If a host that is up is silent
and another link node reaches all the job's hosts, that node gets the job, as after a crash. The search ends when a host shows as down, and after 20 s.

Searching in `Runner::fail` would have been one call. It lost because jobs with paused guests pass there too, and a drain records its verdict elsewhere.

**Test.** The case of this name, and `promise-drain-fails-on-cut-off-runner`. Each failed before the fix.

**Cost.** An ordinary failure of such a step costs one more transaction, and a ping of each host. One for a host that is up but that no link node reaches comes up to 20 s later.

**Left as it was.** A failure while guests are paused resumes them at once. `--force --timeout` has [a fix of its own](promise-forced-stop-on-cut-off-runner-asks-no-guest.md).
