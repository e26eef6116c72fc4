# A schedule was stuck on the copy of a damaged snapshot

Found by the `operator` tester, a model.

**How it showed.** The copy stalled for good, and no later snapshot was copied, even after the flock was mended.

**Cause.** The schedule did not check for damage, and starts no copy while its last is open.

**Fix.** It refuses to copy what is damaged, and fails an open copy whose snapshot is found damaged, or is deleted while the copy is stalled.

**Test.** `a_schedule_gives_up_a_damaged_snapshot_and_copies_the_next_whole_one` in `crates/flock/src/protect/tests.rs`.

**Cost.** None known. Speed was not measured.

<!-- area: moves -->
