# A misdated snapshot took a real day's place

Found by a tester of the fixes, a model, from another's lead. After one snapshot with the clock 30 days ahead, `prune --keep-daily 3` deleted the first of three real days.

**Cause.** Days and weeks were counted in the snapshots' order, whatever their dates.

**Fix.** A day counts against another only if it is later than that one, and no later than the newest snapshot's. A clock that was behind needed [more](loss-clock-behind-takes-a-real-days-place.md).

**Not chosen.** Keeping the latest dates. Days of work under a clock that was behind would then be pruned at once.

**Test.** `a_wrong_date_takes_no_real_days_place` in `crates/flock/src/retention.rs`. The case of this name runs the whole path.

**Cost.** A rule keeps one more snapshot for each wrong date, until the real days around it are pruned.
