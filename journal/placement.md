# Placement: a stored table, not a hash

**Problem.** A site is full when its fullest node is, and a boot storm is as slow as its busiest node. The
layout has to be level at 300 to 500 nodes, respect racks and weights, and move little.

**Weighted rendezvous hashing** was the first idea, since its record is just the list of nodes.
`placement/rendezvous.py` gives each node's share against the mean:

| Nodes | 4,096 partitions | 16,384 partitions |
|---|---|---|
| 300 | 0.61 to 1.39 | 0.78 to 1.18 |
| 500 | 0.41 to 1.63 | 0.68 to 1.41 |

So between 15% and 39% of the disks would be unusable. More partitions help only as their square root, and
every process would compute partitions × nodes hashes at each change.

**An explicit table** (chosen) is 4,096 rows of three 16-bit numbers: 32 KiB as base64, twice that during a
move. One node plans it greedily and everyone else only looks rows up. Equal nodes end within one partition
of each other, which is 4% at 500 nodes. In the tests a join copies exactly the new nodes' share, and a drain
at most 1% more than the drained node's. Ties are broken by a hash, so that a node has many peers to be
repaired by: at least 30 each in a 300-node site grown from one node.

**Racks against weight.** Strictly one copy per rack would hand the first node of a third rack a copy of the
whole site. A rack's limit on copies of one partition therefore follows its share of the weight. The promises
are about losing a node, and a full disk is the likelier harm.

**Moves switch all at once.** Per-partition switches would free space sooner, but each is a catalog write that
every node must hear of. The price is that one slow receiver delays the end of the whole move.

**Deleting does not trust the layout.** An old owner offers every entry to the new owners before it deletes.
That costs one more pass over the index. It was meant for a node that returns after being given up for lost,
and it turned out to cover a catalog restored with an older layout as well.

Copysets (few distinct triples) were considered and not built. They would cut connections between storage
nodes, but slow repair, and do nothing for clients, which talk to every node anyway.
