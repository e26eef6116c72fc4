# A leader on 0.6.0 vouched for a host that had left the restored catalog

Noted by the model that made [the fix for later leaders](loss-last-releases-host-leaves-restored-catalog.md), and shown by another. The leader was paused, and did not see the host's connection close.
The host, on 0.6.0, went back to the lost catalog and confirmed a flush.

**Cause.** Such a leader cannot wait for a heartbeat, so storage nodes went by who was up. A silent node stays up for 4 s of the leader's running time.

**Fix.** They watch the host stay up for 5.5 s, and call the leader every quarter of a second meanwhile, so that a pause does not count. That is weaker than a heartbeat, since it
relies on the node's news of who is up being under 1.5 s late, but 0.6.0 offers no such call.

**Not taken.** Refusing such hosts, which would stop their writes during the upgrade of any site that was ever restored.

**Test.** The case of this name, which also has the rightful host write on 0.6.0.

**Cost.** In a site that was ever restored, while the leader runs 0.6.0, a host on 0.6.0 waits 5.5 s for its first segment on each upgraded storage node. In one run it wrote 7 s after its start.

<!-- area: catalog -->
