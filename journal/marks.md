# Marks are sorted prefixes, kept per cycle and never copied

## The problem

Stamping every live entry in each cycle would rewrite the index: 2.5 billion entries at the measured
rate of raises is most of a day. The plan was a Bloom filter per cycle, with "a chunk's stamp is the
newest of its own and of any filter that contains it", and catch-up copying such stamps between nodes.

## Filter against sorted file

Both were timed on one thread of a busy machine. The filter is `marks/bloom.rs`.

| 300 million marks | Blocked Bloom filter, 10 bits | Sorted 8-byte prefixes |
|---|---|---|
| Gathering | 99 s | 66 s, and 266 s more to merge, save and check them |
| Memory | 375 MB per cycle kept | 16 MiB |
| Disk | 375 MB | 2.4 GB, and as much again while sorting |
| Garbage kept by accident | 0.97% | none seen |
| Finds marked chunks that are absent | no | yes, in one scan of the index |

Two or three cycles' filters are needed at once, which alone breaks the budget of 2 bytes an entry.
The last row decided it, though. Resealing must not vouch for a lost chunk, and with a filter that takes
one random look-up per mark. Sorted marks are joined with the index in one pass.

Eight bytes are safe for marks, since a collision only keeps garbage. They are not safe for choosing
which pages to reseal, as a guest can search for a collision, so those are sorted whole.

## Who may sweep

With filters folded into stamps, copies of one chunk differ on every node, digests never match, and a
false positive spreads by repair. I kept marks apart from stamps instead. A node records for which
ranges each cycle's marks are complete, and sweeps a range only if it has every cycle since the bound.
A missed cycle, a wiped disk and a new partition are then one case, and none needs a protocol. The
price is that such a node keeps its garbage for another cycle or two.

That price had a side effect: repair saw the garbage on the slow node and would have copied it back.
Repair now asks the store whether its last sweep would have deleted an entry.

Because nobody sweeps on marks that it lacks, a node that cannot save its marks need not cancel the
others' sweep. One bad disk would otherwise block collection across the site.

## Rounds instead of bottom-up

Resealing bottom-up needs either a call tree, which on 300 nodes leaves about one mark per message, or
parent links. With a barrier after all marks are durable, every page may be sealed in any order, by its
owners, with no further traffic. The walk becomes a breadth-first search in large batches.

The loss is precision: one chunk that is on no node stops all resealing, not just its ancestors'.

## A hold does not protect a parent

I first assumed that a hold covers whatever was pinned when it opened. It does not. A fold commits
chunks stamped 4, a snapshot opens a hold at floor 5 and inherits them, the next fold drops them, and
a sweep under 5 deletes them before the snapshot commits. Lowering the bound to cover this never lets
it rise again while holds overlap. The rule is that a parent stays pinned until the commit, and the
model check loses a chunk as soon as that guard is removed.
