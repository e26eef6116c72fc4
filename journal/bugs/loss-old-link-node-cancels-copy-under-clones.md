# A link node of 0.6.0 cancelled a copy under its clones

Found by the `writers` tester, a model.

**How it showed.** A link node was rolled back in an upgraded site. `rm` of an arriving snapshot through it closed the transfer's hold, and a clone's reads then hung.

**Cause.** [Giving each clone a record](promise-storm-of-launches-fights-over-one-record.md) caused this. The old node read the job's own list, which was empty. That change had assumed that no old node comes after an offer.

**Fix.** While a job keeps such records its list is `null`, which release 0.6.0 cannot read, so that node can neither end nor run the job.

**Test.** `cases/loss-old-link-node-cancels-copy-under-clones.py`, and `clones_share_no_record_and_are_released_a_few_at_a_time_before_the_hold_closes` in `crates/flock/src/transfer/answer_tests.rs`.

**Cost.** While a transfer is arriving, such a node cannot list jobs, and one that falls to it waits until it is upgraded or stopped.

<!-- area: moves -->
