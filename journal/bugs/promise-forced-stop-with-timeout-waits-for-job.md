# `stop --force --timeout` overrode no job

Suspected by a model that read the code. It waited behind a `stop --timeout 1h`.

**Cause.** Only a stop that asks no guest took the flock's lock from its holder.

**Fix.** Any forced stop of the whole flock does. Its requests to the guests have a limit of their own, since on the host they queue behind
those of the job that was overridden.

**Test.** `cases/moves/promise-forced-stop-with-timeout-waits-for-job.py`.

**Cost.** None.
