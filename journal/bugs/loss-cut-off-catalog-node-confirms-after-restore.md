# A lost catalog node that returns and can reach nobody confirms changes

**Open.** It is what remains of [the returning node](loss-returning-catalog-node-confirms-before-it-hears.md). Old voters that are a majority of their catalog return while
every node that knows of the restore is down or cut off. What they confirm is lost once they hear. With a host and two storage nodes beside them, that includes flushed writes.

**Why it stays.** Their disks and all that they hear are the same as in a site that was never restored and whose other nodes are down. There the manual has the catalog
serve, and `node remove --force` needs it to. The restore could leave them no message, since it is made because they cannot be reached.
The catalog's `restore_model.rs` reaches this state, and finds no other in which an old catalog serves.

**Not taken.** Waiting for most of the site's nodes. A site that had lost most of them could then never remove them, and a restore that had removed most would still be missed.

**Test.** The case of this name, expected to fail. Its control has one storage node up, and passes.
