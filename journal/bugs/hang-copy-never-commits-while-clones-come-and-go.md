# A copy did not commit while its clones were being replaced

Found by the `link` tester, a model.

**How it showed.** With two clients replacing some of 1,000 clones, the job stayed `running` after its last byte until they stopped.

**Cause.** The commit read every clone in one optimistic transaction, so a change to any of them made it start over. Meanwhile new clones went on depending on it.

**Fix.** The snapshot is listed in the first of several small transactions, so later clones do not depend on the job, and a change to a clone repeats only its own batch.

**Test.** `clones_share_no_record_and_are_released_a_few_at_a_time_before_the_hold_closes` in `crates/flock/src/transfer/answer_tests.rs`.

**Cost.** A new table, `job_dependent`. A job that an earlier release opened keeps its list, since that release's nodes would not see the records. A commit takes one transaction for every 16 clones.

A second reader found that the quick test covers only part of the cause, so `cases/moves/hang-copy-never-commits-while-clones-come-and-go.py` stays too.
