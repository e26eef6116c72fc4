# A drain left one copy of every chunk

Found by the tester "storage", a model.

**How it showed.** Two of three nodes were drained in favour of two that had joined and never started.

**Cause.** The drain counted records, and the layout only nodes that had started.

**Fix.** A leaving node keeps a share until three others take data, however they came to be too few. The drain waits and is not
refused, since a script may drain just after it starts the new nodes.

**Test.** `draining_nodes_keep_their_copies_until_three_others_take_data` in `crates/site/src/plan_tests.rs`.

**Cost.** Such a drain waits until the new nodes run.
