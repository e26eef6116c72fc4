# During a move, a chunk was presumed absent though two silent nodes could have confirmed it

A reviewer, a model, objected that the setting `Moving` of `ballot_model.rs` had no reader that presumes, and that the ballot's table test had lost its exact oracle.
It was not shown on a real site. Collection presumes nothing during a move, so it was safe.

**Cause.** A receiver may [stand in for an owner](hang-writes-stop-once-one-of-two-dead-nodes-is-given-up.md), but one that was down was passed over even beside an owner that was down too.

**Fix.** Nothing is presumed while the nodes that have not denied the chunk make a quorum.

**Test.** `Moving` now has both kinds of reader. The table test works each sound verdict out without the ballot, and once nobody is left to hear it demands that verdict too.

**Cost.** With an owner and a receiver down, a read of an absent chunk waits, as it does with an owner and a stand-in down.

<!-- area: storage -->
