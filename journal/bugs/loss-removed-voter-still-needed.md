# A drained and removed node still had its vote

Found by the tester "operator", a model.

**How it showed.** With a second voter down, the catalog never came back once the removed machine was gone.

**Cause.** Neither `drain --wait`, `remove` nor `status` looked at the voters.

**Fix.** `rebalancing` is true while a draining node votes and another catalog node stays. `remove` refuses a voter without
`--force`, and `status` names a removed node that has a seat.

**Test.** `a_voter_is_not_drained_or_removed_while_it_has_its_seat` in `crates/site/src/tests/membership.rs`.

**Cost.** A voter must be drained before a plain `remove`. Nodes in `status` gain `votes`.
