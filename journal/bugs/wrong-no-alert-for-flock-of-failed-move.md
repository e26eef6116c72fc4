# No alert fired for the flock of a failed move

Found by the `operator` tester, a model.

**How it showed.** A move failed because a VM did not start, and the flock was launched by hand while its data arrived. No metric said that it depended on its source, or later that the transfer had stalled. The same held for a clone of an arriving copy.

**Cause.** Dependence was inferred from the job's own launch, and metrics left out every job with an outcome.

**Fix.** The destination reports whether any flock's disks need the rest. A job says that in `depends_on_source` at both sites, whatever its outcome, and has a field `stalled`. Metrics keep such a job.

**Test.** `cases/moves/wrong-no-alert-for-flock-of-failed-move.py`.

**Cost.** A small catalog read with each report of progress, and a new field in the API. Not measured.
