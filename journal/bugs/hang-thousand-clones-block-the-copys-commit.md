# A copy with 1,000 clones could not commit

Found by the `link` tester, a model.

**How it showed.** All data crossed, and the job then stalled for good on a change that was too large for the catalog.

**Cause.** One transaction rewrote every clone's record and waiting snapshots.

**Fix.** The commit lists the snapshot first, and then releases the clones in transactions of at most 16 flocks and about 2 MiB. Each checks that the hold is intact, and the hold closes in the last.

**Test.** `clones_share_no_record_and_are_released_a_few_at_a_time_before_the_hold_closes` in `crates/flock/src/transfer/answer_tests.rs`.

**Cost.** A new table, `job_dependent`. A job that an earlier release opened keeps its list, since that release's nodes would not see the records. A commit takes one transaction for every 16 clones.

A second reader found that the quick test covers only part of the cause, so `cases/moves/hang-thousand-clones-block-the-copys-commit.py` stays too.
