# A move left its flock at neither site

Found by the `moves` tester, a model.

**How it showed.** A copy and a move brought the same snapshot, and the copy was cancelled. The move stayed at `handing over` for good.

**Cause.** The snapshot's entry went with the copy. The move's commit then marked the job as failed without refusing the flock, and no later letter was answered.

**Fix.** The entry passes to the move. If it has really been deleted, the commit fails through `abandon`, which refuses the flock. A job that release 0.6.0 left in that state is refused at its next letter.

**Test.** `a_snapshot_that_two_jobs_bring_outlives_the_first_under_the_seconds_hold` in `crates/flock/src/transfer/answer_tests.rs`. Also `a_move_whose_snapshot_is_deleted_here_is_refused` there.

**Cost.** An optional field in a snapshot's entry.

<!-- area: moves -->
