# An overridden `stop` booted guests again under a forced one

Found by a tester, a model. The first stop timed out and restarted the guest that had obeyed it. `stop --force --timeout` then pulled its plug.

**Cause.** [Letting that command override a job](promise-forced-stop-with-timeout-waits-for-job.md) caused this. Launches now outlast the
override, and the overridden job did not look at its lock while it waited.

**Fix.** A graceful halt ends as soon as its job has lost the flock's lock, and undoes nothing.

**Test.** `cases/guests/promise-overridden-stop-reboots-guests-of-forced-stop.py`.

**Cost.** One more read of the catalog, beside each graceful halt.
