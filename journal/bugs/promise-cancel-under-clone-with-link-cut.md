# A copy stayed `cancelled` at its source and `done` at its destination

Found by the `link` tester, a model.

**How it showed.** With the link cut, `job cancel` succeeded for a copy on which a clone depended. The copy finished after healing, and the sites disagreed for good.

**Cause.** A job kept its first outcome.

**Fix.** The source takes the destination's `done` over its own giving up. Refusing the cancel on an old report of a clone was rejected: with the destination lost, the job could then never be ended.

**Test.** `a_cancelled_copy_that_got_through_is_done` in `crates/flock/src/transfer/exchange.rs`.

**Cost.** A copy's state can change from `cancelled` to `done`.
