# A clock that was behind cost a real day its snapshot

Found by a tester, a model. After four daily snapshots, one was taken with the clock two days behind, and `prune --keep-daily 7` deleted the real one of that day.

**Cause.** A day kept only the last snapshot that bore its date. The test of [the earlier fix](loss-wrong-date-takes-a-real-days-place.md) used a wrong date that no real snapshot had.

**Fix.** A day that comes back keeps a snapshot of its first visit and of its last. A day that turns out to be out of order stops counting against older ones.

**Failed attempt.** Keeping one of every visit [had no bound](hang-one-skewed-link-node-ends-pruning-and-protection.md).

**Not chosen.** Deciding which date is wrong. With the days 15, 16, 15, either of the last two may be, so both readings are kept.

**Test.** `one_wrong_date_costs_none_of_the_days_that_stay_without_it` in `crates/flock/src/retention.rs` tries each wrong date at each place.

**Cost.** A rule may keep a few more snapshots around a wrong date, until newer days push them out.
