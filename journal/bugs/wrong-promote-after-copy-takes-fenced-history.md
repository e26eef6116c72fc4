# After a copy back, `promote` took the fenced history

Found by the `lineage` tester, a model.

**How it showed.** A promoted site that had written nothing copied its state to the old home. `promote` there brought up a later snapshot of the fenced writes.

**Cause.** The copy reused the snapshot that had been promoted, which sorts before the fenced ones.

**Fix.** It reuses a snapshot only if no promotion, and no snapshot that has since been deleted, came after it.

**Test.** `a_copy_of_the_present_state_reuses_no_snapshot_that_the_other_site_may_have_a_later_of` in `crates/flock/src/protect/tests.rs`.

**Cost.** One more snapshot in those cases.

<!-- area: homes -->
