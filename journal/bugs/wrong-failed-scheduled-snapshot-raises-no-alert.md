# A failed scheduled snapshot raised no alert

Found by the `newcomer` tester, a model.

**How it showed.** `job ls` omitted it and `jobs_failed` stayed at zero, so the first alert came two intervals later.

**Cause.** Every ended snapshot job was left out of the list from which the metric is counted.

**Fix.** A schedule's failed jobs are listed. Other snapshots, launches and stops report their failure to whoever asked.

**Test.** `a_failed_snapshot_is_listed_only_if_a_schedule_took_it` in `crates/flock/src/commands/jobs.rs`.

**Cost.** None known. Speed was not measured.

<!-- area: moves -->
