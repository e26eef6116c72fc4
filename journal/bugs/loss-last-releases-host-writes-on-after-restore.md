# A lost host on 0.6.0 wrote on after a restore

Suspected from the code, and shown by a model that was fixing [the returning voter](loss-returning-catalog-node-confirms-before-it-hears.md). A voter and a host were lost
before the upgrade and returned after a restore. That host and the flock's new one both confirmed flushes, on upgraded storage nodes.

**Cause.** Storage nodes refused a segment by the caller's term, and 0.6.0 sends none.

**Fix.** A storage node that knows of a restore makes a segment for such a caller only while the restored catalog gets its heartbeats.

**Test.** The case of this name, which also has a rightful host write on 0.6.0. The journal's `restore_model.rs` now lets the old host make segments.

**Wrong guess.** That the segment's ticket could decide, if a restore drew new ones. A rightful writer whose journal was repaired learns its new ticket only by making a segment under the old.

**Cost.** A host that leaves the restored catalog still shows as up for a while, which took [another fix](loss-last-releases-host-leaves-restored-catalog.md).

<!-- area: catalog -->
