# Reads stop when most voters of a small site are down

Found by a tester (a model). It is a regression, which came with the lease on reads.

**The promise.** With most catalog voters down, "guests keep reading" (docs/failures.md and docs/troubleshooting.md).

**How it showed.** A site has three nodes with the catalog and storage roles, and a host. Two of the three are killed. After 3.0 s every read waits, even of a cached block. Every run shows it. With one killed, or on the build from before the lease, reads go on.

**The cause.** Without a catalog, `rules_out_recall` in `crates/catalog/src/epoch/recall.rs` needs two of three storage nodes, or three of four or five. In a site of up to five such nodes the voters are the storage nodes, so an outage of most voters never leaves enough.
docs/internals/disks.md has the counts, but the two pages above still promise reads.

**Not fixed.** The host sees the same whether the two nodes are dead or only cut off from it. In the second case they are a catalog and enough for a journal, and can give its disk to another host. So to answer would bring the stale reads back. It is the cost of [the lease](../read-lease.md), and both pages now say so.
