# Hot chunks in a boot storm

## The problem

1,000 VMs that boot from one base all want the same 3,000 chunks. The aim is that no storage node
serves more than twice the mean.

## Method

`journal/disk-studies` (`hot`) **simulates** who serves what: 1,000 VMs on 100 hosts read the
chunks of a real boot from 300 storage nodes, each read going to a random copy. It counts bytes
before compression, and has no notion of time. Only host caches were built into the product.

| | From storage, MB | Busiest node, MB | Busiest / mean: web | database | Java |
|---|--:|--:|--:|--:|--:|
| No cache, 3 copies | 104,739 | 595 | 1.70 | 2.03 | 1.72 |
| Host caches, always the first copy | 10,474 | 75 | 2.15 | 2.44 | 2.14 |
| **Host caches, any of 3 copies** | 10,474 | 61 | 1.75 | 2.07 | 1.71 |
| Host caches, any of 9 copies | 10,474 | 50 | 1.42 | 1.46 | 1.37 |
| Hosts serve each other: storage nodes | 105 | 0.9 | 2.63 | 2.41 | 2.61 |
| Hosts serve each other: the hosts | 10,369 | 169 | 1.63 | 1.54 | 1.50 |

The MB columns are the web server's.

## What it showed

- Placement by fingerprint has already spread the storm. A boot set is thousands of chunks, so no
  node is hot for holding one. What unevenness is left comes from each node holding only about 30.
- We expected hosts serving each other to win. It empties the storage nodes, but moves the same
  bytes onto a third as many machines, which are also running the guests: the busiest sends 169 MB
  where the busiest storage node sent 61. It also makes a read depend on a second host.
- Six more copies take 19% off the busiest node, about 0.1 s at 1 Gbit/s. They would have to be
  made during the storm, tracked and collected.

## Chosen

One cache per host that merges identical misses, and reads that go to the least busy copy. With
random copies the database's boot set just misses the aim, at 2.07 times the mean. Choosing by
backlog should even that out, but it was not measured at this size.

Prefetching needed two changes to work with a shared cache. The cache library admits new items to a
probationary queue of 3% of its size, too short for a prefetched chunk to last until it is read, so
that queue is set to half. And a disk prefetches at most an eighth of the cache ahead of its guest.
Both were reasoned from the library's design, not measured.
