# A leader that was half cut off blocked the election

**Found by** a tester (a model) of the catalog. It had lost its majority and still reached one voter, so three connected voters of five elected nobody.

**Cause.** openraft's leader sends heartbeats for ever, and a follower that hears them refuses every pre-vote.

**Fix.** A leader that no majority has answered for four seconds hands over to a voter that does answer.

**Rejected, unbuilt.** openraft's `quorum_loss_probe_interval`. By its documents it silences a leader 0.8 s after the last answer, counted from the sending. Where a sync of the vote takes longer, each new leader would fall silent and be replaced.

**Cost.** A minority of two now loses its leader, so there is an election when the others return.

**Test.** The case of this name.
