# `promote` could take an older snapshot than it need, after a promotion by 0.8.0

A model found it by reading.

**Cause.** That release kept no record of the snapshot that a promotion went on from. The old home takes it to be the last that it knows to have crossed. If the true one has been deleted, that guess is too early, and sound snapshots count as overruled.

**Fix.** Where a deleted snapshot makes that possible, `promote` and a failover name both candidates and ask for one. Snapshots of 0.6.0 have no term, so nothing can order them but their dates, which the limits say.

**Test.** `a_snapshot_is_passed_over_on_a_guess_only_if_a_later_one_may_have_been_promoted_and_deleted` in `crates/model/src/records/fitness.rs`.

<!-- area: homes -->
