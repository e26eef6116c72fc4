# A large write was lost with its host and one storage node

Found by a tester (a model) of storage and live disks. The host also stored chunks, and a third node was restarting. The disk could not be attached afterwards.

**Cause.** The write's chunks were confirmed with two copies, of which one could be on the host. A journal's entry has three.

**Fix.** Large writes are [journalled whole](../one-path-for-writes.md), which has the cost.

**Test.** [The case](../../cases/guests/loss-large-write-dies-with-its-host-and-one-node.py). In Rust, `a_stream_is_on_three_nodes_when_it_is_answered_and_opens_no_hold`.
