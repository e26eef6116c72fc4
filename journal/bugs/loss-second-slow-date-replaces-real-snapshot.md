# A second, earlier wrong date displaced the day's real snapshot

Found by a tester, a model. Of snapshots dated 22:00 (right), 15:00 and 10:00, `prune --keep-daily 7` deleted the first.

**Cause.** [The earlier fix](loss-slow-clock-replaces-yesterdays-snapshot.md) gave a day one more place, which the newest snapshot out of order took.

**Fix.** A day or week also keeps each snapshot that is dated over two hours after all the newer ones that it keeps.

**Not chosen.** Giving the one place to the latest date. The clock may have been fast at 22:00 and right at 15:00.

**Test.** The case of this name, and `each_of_two_steps_back_within_a_day_leaves_the_snapshot_before_it`.

**Cost.** One snapshot for each such step. A day that the clock left and came back to still keeps only two.
