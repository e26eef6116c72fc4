# Link nodes on either side of midnight filled a snapshot quota

Found by a tester of the fixes, a model, and caused by the first [fix for a clock that is behind](loss-clock-behind-takes-a-real-days-place.md).
With one link node an hour ahead at 23:30, a schedule kept every second snapshot, until the quota ended protection.

**Cause.** Each return of a day kept a snapshot. The fix had been tested with one wrong date at a time.

**Fix.** Dates within two hours of their order are taken as they are. Past that, a day keeps two snapshots at most, and half of the days still count.

**Test.** `clocks_that_keep_differing_keep_a_bounded_number` in `crates/flock/src/retention.rs`, and the case of this name.

**Cost.** Link nodes that stay over two hours apart for days can still fill a tight quota, which `show` then names. Deleting a day's real snapshot would be worse.
