# A failover went back a whole interval, though the move's source had the later state

Found by a tester (a model), by reading, and then shown on three sites.

**Promise.** F3: a failover "fails one whose later copy or latest state is at a third site". homes.md says so only of a site that "would take it", and does not mention this case. On two sites, a destination that dies in an evacuation loses no copied work.

**How it showed.** `shop` has a daily schedule to north. It is written, and moved from east to west, which is lost before its first copy. That window lasts for the whole arrival, in which the schedule pauses.
A failover to east, which is up and has the move's whole snapshot, is `done` and skips it: "its standby is site north". That at north is `done` with the day-old copy. Neither row mentions east's snapshot. 2 of 2 runs.
The snapshot stays at east, overruled, so an operator who knows of it can still clone it. With west as the standby, the failover to east loses nothing.

**Cause.** `fail_over::offer` (`crates/flock/src/homes/fail_over.rs`) offers a copy only if `Need::of` is `Promotion`. In `crates/model/src/failover.rs` a former home counts as that only while its hand-over is unanswered (`flock.moving`). Afterwards it defers to the standby, whatever their copies' ages.

**Where else to look.** A `copy` by hand to a third site, made because the schedule's link was down, is passed over in the same way.

**Fix.** A former home offers the state in which the flock left it, whoever the standby is. If that is later, the standby's row fails with the command that takes either. A copy made by hand to a third site is still passed over.

**Test.** The case of this name.
