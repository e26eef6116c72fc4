# A slow clock's snapshot replaced the one of the day before

Found by a tester, a model. Snapshots were nightly at 22:00. One night the clock was 36 hours behind, and `prune --keep-daily 7` deleted the night before's.

**Cause.** [The earlier fix](loss-clock-behind-takes-a-real-days-place.md) saw disorder only between days or weeks, and never within one.

**Fix.** A period that keeps one snapshot also keeps the last earlier one that is dated over two hours after it. Nothing that was kept before is deleted, and a day still keeps two at most.

**Not chosen.** Counting it as a new visit of the day. With two wrong dates in one day, that could displace the real snapshot.

**Test.** The case of this name, and `a_step_back_into_the_last_snapshots_day_or_week_does_not_replace_it`.

**Cost.** One more snapshot for such a day or week. A wrong date that is still in order cannot be told from a right one.
