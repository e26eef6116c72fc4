# A promoted site's schedule did not copy its own snapshot

Found by the `leads` tester, a model.

**How it showed.** A later snapshot of the fenced history arrived at the new home, which reported it as its protection and copied nothing until the next interval.

**Cause.** Snapshots were ordered by time alone, and the schedule stops at the newest that the standby has.

**Fix.** They are ordered by term first. `protection` also names no snapshot from before the term in which the plan was set.

**Test.** `a_fenced_homes_snapshot_comes_before_the_new_homes_however_late_it_was_made` and `a_promoted_site_takes_neither_plan_nor_protection_from_the_fenced_one` in `crates/flock/src/protect/tests.rs`.

**Cost.** A label has the optional field `term`. See [the order of snapshots](../snapshot-order.md). After a promotion, `protection.snapshot` is null until the first copy.

<!-- area: homes -->
