# A cut-off rack and the restored site both confirmed flushes

**Cause.** The rack's old catalog listed a new journal segment on the rack's two storage nodes.

**Fix.** That commit now needs [storage nodes to vouch](../epochs.md), and so does the host.

**Test.** The case of this name, and `loss-host-cut-off-with-its-journal-confirms-after-restore`, whose host needs no new segment.
