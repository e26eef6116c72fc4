# The metrics count an evacuation's bytes twice

A tester, a model, evacuated 24 MiB over a capped link, and `jobs_remaining_bytes` said 48 MiB.

**Cause.** The metric added a plan's bytes left to those of its moves.

**Fix.** It uses [the same sums as the page](../totals-of-jobs.md). A queued move, which counted as nothing, now counts at its flock's size.
A plan's own `job_remaining_bytes` falls to zero once each of its flocks has a job.

**Test.** The case of this name.
