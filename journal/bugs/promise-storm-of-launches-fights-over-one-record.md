# A storm of launches fought over one record

Found by the `link` tester, a model.

**How it showed.** Of 1,000 simultaneous clones of an arriving snapshot, half failed after a minute on four cores.

**Cause.** Each launch added its name to a list in the job's record, so all of them conflicted.

**Fix.** Each writes a record of its own and only reads the job. Ending the job lists those records, so it cannot miss one.

**Test.** `clones_share_no_record_and_are_released_a_few_at_a_time_before_the_hold_closes` in `crates/flock/src/transfer/answer_tests.rs`.

**Cost.** A new table, `job_dependent`. A job that an earlier release opened keeps its list, since that release's nodes would not see the records. A commit takes one transaction for every 16 clones.

<!-- area: guests -->
