# A copy failed because an earlier one was cancelled

Found by the `moves` tester, a model.

**How it showed.** A copy was cancelled and started again with the link cut. After healing, the second brought every byte and failed.

**Cause.** An arriving snapshot belonged to the first job that offered it, and was dropped when that job closed.

**Fix.** The entry lists the other jobs that bring it. Closing its job passes it to one of those, and moves its pin under that job's hold in the same transaction. `rm` of the snapshot ends them all.

**Test.** `a_snapshot_that_two_jobs_bring_outlives_the_first_under_the_seconds_hold` in `crates/flock/src/transfer/answer_tests.rs`.

**Cost.** An optional field in a snapshot's entry.

<!-- area: moves -->
