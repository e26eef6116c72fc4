# A restored flock was cloned and exported from an old snapshot

Found by the `operator` tester, a model.

**How it showed.** After a catalog restore with the other site unreachable, `launch --as` and `export` with no `@SNAP` gave the newest snapshot and not the present state.

**Cause.** `Flock::state` took every refusal of `live()` to mean that the site holds only a copy.

**Fix.** It goes by the standing, so an unconfirmed flock is refused with the cause. The other callers of `live().is_ok()` do mean "usable now".

**Test.** `no_snapshot_stands_in_for_the_present_state_of_a_restored_flock` in `crates/flock/src/protect/tests.rs`.

**Cost.** Until the flock is confirmed or promoted, those commands need a snapshot's name.

<!-- area: disks -->
