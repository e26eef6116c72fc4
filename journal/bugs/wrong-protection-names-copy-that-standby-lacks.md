# `protection` named a copy that had failed

Found by the `moves` tester, a model.

**How it showed.** Of two copies of one snapshot, the first was cancelled and the second failed at its commit. The home reported that snapshot as its protection.

**Cause.** The entry went with the first job. The second reported that all data had arrived, which the source took to mean that the snapshot was there.

**Fix.** The entry passes to the second job, and a report says if the snapshot is not listed.

**Test.** `a_snapshot_that_two_jobs_bring_outlives_the_first_under_the_seconds_hold` in `crates/flock/src/transfer/answer_tests.rs`. Also `a_move_whose_snapshot_is_deleted_here_is_refused` there.

**Cost.** An optional field in reports.

<!-- area: homes -->
