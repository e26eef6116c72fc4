# Journals moved about without end in a full site

Found in [an evacuation at a quarter of the target's size](../where-the-time-goes.md#the-evacuation-did-not-finish), which it kept from finishing.

**Cause.** Each journal left any node that missed a ping for 200 ms. With all nodes saturated the next were as slow, and each move added to their load.

**Fix.** A host [judges each node once, against the others](../laggards.md).

**Test.** `journals_stay_where_they_are_while_every_node_keeps_pausing` in `crates/disk/src/journal/laggards/tests.rs`.

**Cost.** For 20 s after a site was slow, a write waits up to 3 s for a node that has really stopped.

<!-- area: disks -->
