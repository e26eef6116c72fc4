# An old backup took back a flock that had moved

Found by the leads tester, a model. The backup fell in a hand-over. Restored eight days later, the source started the
flock again and fenced the site that had run it all week.

**Cause.** The destination had pruned the job, and refused a hand-over that it did not know.

**Fix.** It reports the move as taken if it is live under that term, or if the job is old enough to have been pruned. At
worst that leaves the flock a copy at both sites, for `promote`.

**Test.** `a_move_that_was_taken_is_not_refused_once_its_record_is_pruned`, and `crates/flock/tests/restore_model.rs`.

**Cost.** None.

<!-- area: moves -->
