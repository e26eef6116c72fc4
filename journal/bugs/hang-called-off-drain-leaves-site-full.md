# A drain that was called off left the site full

Found by the tester "operator", a model.

**How it showed.** The site set out for a third layout, for which it had no room.

**Cause.** A new plan always started from the unfinished move.

**Fix.** If the present owners suit the new members, the plan returns to them. A drain still does not check for room first.

**Test.** `a_drain_that_is_called_off_moves_nothing` in `crates/site/src/plan_tests.rs`.

**Cost.** A plan made during a move balances twice.
