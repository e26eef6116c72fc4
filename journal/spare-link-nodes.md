# Bulk on the link nodes that are kept for guests

## The problem

At [full size](six-hundred-machines.md#the-fourth-run) a copy carried 750 to 1,075 MB/s of 1,250. No stage was short of memory, and link machines were
about 60% busy. The 24 bulk nodes carried from 6 to 56 MB/s each. Plain TCP over the same pairs carried from 11 to 74, and the same pairs were slow.
It reached 1,245 in all, but only with processors to itself. Meanwhile [the eight quiet nodes](large-misses.md#quiet-link-nodes) did nothing once the guests had booted.

## What was tried

Each row is 15 s or more of one copy on that cluster. [The experimental build](slow-link-nodes/experiments.patch) applies to `7546a3e`, and reads its settings while it runs.
The first row is of mixed data and the others of dense, so it is not comparable with them.

| | MB/s | A piece's trip, ms | In a source's sockets, MB |
|---|--:|--:|--:|
| 24 nodes, each holding 0.6 s of its own rate | 750 to 850 | 610 | 15 |
| 24 nodes, 1.5 s, no limit by round trip, and a connection for each run | 930 | 1,300 | 34 |
| The same with 31 nodes | 1,200 to 1,250 | 1,500 | 29 |
| 31 nodes, 0.6 s, a connection for each run | 1,190 to 1,240 | 715 | 15 |
| The same without the limit by round trip | 1,150 to 1,245 | 900 | 19 |
| **31 nodes, 0.6 s, and connections as before** | 1,200 to 1,215 | 720 | 15 |
| Release 0.4.0, on 24 nodes with no such limit | 1,025 to 1,075 | 1,250 | 27 |

## The choice

- **Quiet nodes take the walk's tasks, and give them back once they see five misses a second.** A task that is given back is tried elsewhere at once. Pausing
  it would have held up every clone that follows that part of its elder. The node that paces stays free, so that its probes do not wait behind its own bulk.
- **A pair holds 32 MiB of credit, and as much more as it gets through in 0.6 s and a round trip.** This needs no probe, so it also works behind
  [queues that the pacer cannot see](hidden-queues.md). It nearly halves the time for which a chunk is claimed. With 24 nodes it probably costs rate, which was not tested apart.

The price is that a rare miss, long after the boot, may meet a node that carries bulk. That delay was not measured at full size.

## Wrong guesses

- **That TCP's losses held the link back.** With 31 nodes it lost as many packets, and was full.
- **That more connections would help.** Plain TCP carried the same over 15 a pair as over 6.
- **That a longer turnover and comparing sooner would remove the sag.** With 1 s, and comparing kept twice as far ahead, the copy ended after 128.8 s against 130.1.

## What is left

Once clones' scattered chunks are half of the work, the link carries 600 to 1,100 MB/s. The site then takes in about 100,000 chunks a second, much as it does when the
link is full. Look-ups and claims take twice as long, probably because clones race for the same packages and each contested claim needs a second look.
Whether that, or the processors, sets the limit is not known.
