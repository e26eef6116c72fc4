# A host on 0.6.0 that left the restored catalog still got a journal

Noted, as a window of 4 s, by the model that [fenced such hosts](loss-last-releases-host-writes-on-after-restore.md). Another found that the window has no bound while the restored catalog is down.
The host was joined to a lost voter that had returned, and confirmed flushes that the restored catalog would never hear of.

**Cause.** Storage nodes went by their last news of who was up, which can be of an earlier process on that machine.

**Fix.** They have the leader wait for the caller's next heartbeat, in the new call `catalog.await-heartbeat.v1`. A process of 0.6.0 never goes back to an earlier term,
so once for each connection and restore is enough.

**Not taken.** Asking whether the caller holds the disk, since it may in both catalogs. Waiting until the restored catalog lists the segment, since a writer confirms
its first entries with no further call.

**Test.** The case of this name. The journal's `restore_model.rs` has the old rule as `NodesGoByAnEarlierHeartbeat`.

**Cost.** In a site that was ever restored, a host on 0.6.0 waits up to a heartbeat's period for its first segment on each storage node, and gets none from a node that cannot call the leader,
even [through another voter](hang-last-releases-host-stalls-when-stores-are-cut-from-leader.md).
A leader that runs 0.6.0 too took [another fix](loss-last-releases-leader-vouches-for-host-that-left.md).

<!-- area: catalog -->
