# After a clock step, `promote` took an older snapshot

Found by the `assumptions` tester, a model.

**How it showed.** One snapshot was made with the clock an hour fast, copied, and deleted at the source. The standby sorted it after all later ones, promoted it, and pruned those.

**Cause.** A new label was kept later only than the snapshots that the source still had.

**Fix.** The flock remembers the highest order of any snapshot that it has deleted.

**Test.** `a_snapshot_comes_after_a_deleted_one_whose_clock_was_ahead` in `crates/flock/src/protect/tests.rs`.

**Cost.** An optional field in the flock's record.

<!-- area: homes -->
