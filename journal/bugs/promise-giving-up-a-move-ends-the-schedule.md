# Giving up a move ended the flock's schedule

Found by the `lineage` tester, a model.

**How it showed.** After `rm` at the destination and `promote` at the source, the flock ran with no protection, and nothing said so.

**Cause.** [Telling the standby of a deletion](wrong-standby-keeps-schedule-of-deleted-flock.md) caused this, by turning the schedule off.

**Fix.** The deletion only suspends the schedule, and a promotion resumes it.

**Test.** `each_site_hears_of_a_deletion_at_the_other` in `crates/flockshift/tests/cluster/protect.rs`.

**Cost.** An optional field in the plan.

<!-- area: moves -->
