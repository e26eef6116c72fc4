# A write waited for an election when the catalog's leader was paused

**Found by** a model's [measurements](../guest-io.md#failed-nodes). With each of three nodes paused in turn, a write waited 1.4 to 1.7 s for the leader, and at most 0.35 s for the rest. Nothing was lost.

**Cause.** Leaving a silent node takes a commit, and a follower campaigned only after 1.3 to 1.6 s of silence.

**Fix.** The host tells the voters that their leader is late. [The journal](../paused-leader.md) has the options.

**Test.** The case of this name.
