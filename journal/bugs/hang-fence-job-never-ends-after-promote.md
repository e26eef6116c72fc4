# A fence never ended after a later promotion

Found by the `moves` tester, a model.

**How it showed.** `promote` set an arriving flock's disks aside while a `fence` job waited for the link. That job then stayed stalled for good, and could not be cancelled.

**Cause.** The promotion took the flock's lock away, and a fence was never allowed to give up.

**Fix.** The promotion interrupts the lock's holder, and a fence whose flock is gone or no longer its own ends as `cancelled`.

**Test.** `a_promotion_ends_the_move_and_the_fence_whose_disks_it_sets_aside` in `crates/flock/src/transfer/answer_tests.rs`.

**Cost.** None known. Speed was not measured.

<!-- area: homes -->
