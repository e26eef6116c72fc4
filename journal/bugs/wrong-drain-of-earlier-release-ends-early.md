# A drain that 0.7.0 had begun could end early

**Cause.** A drain waited for a node whose record said that it was not empty. 0.7.0 wrote no such record.

**Fix.** It waits until a record says that the node is empty.

**Test.** `a_drain_that_an_earlier_release_began_ends_only_on_the_nodes_word`.

**Cost.** A node that 0.7.0 drained, and that was switched off but not removed, keeps `rebalancing` true until it is started or removed.

<!-- area: storage -->
