# A standby kept the schedule of a deleted flock

Found by the `newcomer` tester, a model.

**How it showed.** After `rm` at the home, the standby showed the schedule and a growing age for ever, and `protect --off` was refused at both sites.

**Cause.** The list of sites to tell was part of the schedule, which is deleted with the flock.

**Fix.** `rm` at the home suspends the schedule, and what is to be told is a record of its own, which outlives the flock. `protect --off` uses it too.

**Test.** `each_site_hears_of_a_deletion_at_the_other` in `crates/flockshift/tests/cluster/protect.rs`.

**Cost.** A new table, `flock_notice`, and an optional field in letters. One letter for each `rm` or `prune` that another site may care about.

<!-- area: homes -->
