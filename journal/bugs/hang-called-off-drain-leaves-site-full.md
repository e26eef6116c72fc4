# A drain that was called off left the site full

Found by the tester "operator", a model.

**How it showed.** The site set out for a third layout, for which it had no room.

**Cause.** A new plan always started from the unfinished move.

**Fix.** If the present owners suit the new members, the plan returns to them.

**Test.** `a_drain_that_is_called_off_moves_nothing` in `crates/site/src/plan_tests.rs`, and the case of this name. Once drains
[checked for room](hang-drain-fills-the-other-nodes.md), the case passed by a refusal and never reached the call-off. It now begins the drain while the other nodes are stopped.

**Cost.** A plan made during a move balances twice.
