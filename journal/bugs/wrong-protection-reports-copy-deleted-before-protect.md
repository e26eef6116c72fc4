# `protection` named a copy that had been deleted

Found by the `moves` tester, a model.

**How it showed.** A flock was moved, deleted at its source, and protected back to that site. `show` at once reported the move's snapshot as a complete copy there.

**Cause.** The list of sites that hold a snapshot only ever grew.

**Fix.** `rm` and `prune` record a notice, which tells the other sites what is left and is sent until it is answered. As that may be late, `protection` also names no snapshot from before the term in which the plan was set. Clearing the list at `protect` was rejected, since the choice of a basis for the next copy uses it.

**Test.** `each_site_hears_of_a_deletion_at_the_other` in `crates/flockshift/tests/cluster/protect.rs`.

**Cost.** A new table, `flock_notice`, and an optional field in letters. One letter for each `rm` or `prune` that another site may care about.

<!-- area: moves -->
