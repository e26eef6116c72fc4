# `promote` passed over a copy of the present state

Found by the `moves` tester, a model.

**How it showed.** After a `restore` that changed nothing, `copy` succeeded, and `promote` at the destination brought up an older snapshot.

**Cause.** The copy reused the `before-restore-…` snapshot, and `promote` skips those.

**Fix.** `load_present` makes a `copy-…` snapshot instead. `Flock::latest`, which a standby sends on or exports by default, skips them too.

**Test.** `a_copy_of_the_present_state_reuses_only_a_snapshot_that_lasts_and_can_be_promoted` in `crates/flock/src/protect/tests.rs`.

**Cost.** One more snapshot in that case.

<!-- area: homes -->
