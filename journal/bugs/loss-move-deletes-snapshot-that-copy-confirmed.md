# A move deleted the snapshot that a copy had confirmed

Found by the `moves` tester, a model.

**How it showed.** A `copy` during `move --when complete` ended `done` and named a `move-…` snapshot, which was gone at both sites once the move ended.

**Cause.** `load_present` reused the newest snapshot whenever it held the same bytes, even a round that the move deletes, or one that a schedule prunes.

**Fix.** `Flock::holding` offers only a snapshot that lasts. A round that a copy names, or that is promoted, loses its `interim_of` at both sites.

**Test.** `a_copy_of_the_present_state_reuses_only_a_snapshot_that_lasts_and_can_be_promoted` in `crates/flock/src/protect/tests.rs`. `a_round_that_a_copy_brings_too_is_not_the_moves_to_delete` in `crates/flock/src/transfer/answer_tests.rs`.

**Cost.** Such a copy makes one more snapshot, which counts against the quota and shares all its data.

<!-- area: moves -->
