# `prune` deleted what the schedule kept

Found by the `newcomer` tester, a model.

**How it showed.** `prune --keep-last 2` on a flock whose schedule keeps 100 deleted most `auto-…` snapshots and all the hand-made ones.

**Cause.** It applied its rule to every snapshot, and spared only those that a promotion or the next copy needs.

**Fix.** While a schedule is in force at the site, `prune` neither deletes nor counts its snapshots. Merely sparing them would have left them filling the places under `--keep-last`.

**Test.** `prune_leaves_a_schedules_snapshots_to_it_and_gives_them_no_place` in `crates/flock/src/protect/tests.rs`.

**Cost.** To thin out a schedule's snapshots, change its rule or turn it off first.

<!-- area: moves -->
