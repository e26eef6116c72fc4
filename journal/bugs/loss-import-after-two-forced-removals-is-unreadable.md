# Two forced removals in a row recorded no loss

Found by the tester "record", a model.

**How it showed.** The site was healthy, and a new import of the lost data was unreadable.

**Cause.** Emptied owners were counted in the present layout, which had already dropped the first.

**Fix.** The owners that are left are counted instead: fewer than two is a loss. So is a layout that gives up on all but one owner
of a partition.

**Test.** `two_owners_that_are_removed_one_after_the_other_are_a_loss` in `crates/site/src/tests/faults.rs`.

**Cost.** In a site of two nodes, one that comes back empty now starts a survey.
