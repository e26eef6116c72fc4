# A host on 0.6.0 got no journal from storage nodes that were cut off from the leader

Found by a tester of the fixes, a model. [The fix that fenced such hosts](loss-last-releases-host-leaves-restored-catalog.md) caused it. In a site that was once restored,
with two of three storage nodes cut off from the leader alone, a guest's flush hung.

**Cause.** The call that awaits the host's heartbeat went straight to the leader, though the node's other calls went through another voter.

**Fix.** It goes the same way as they do. Only the leader's own refusal shows that it runs 0.6.0, so a refusal by that voter grants nothing.

**Test.** The case of this name.

**Cost.** None.

<!-- area: catalog -->
