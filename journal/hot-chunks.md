# Hot chunks in a boot storm

## The problem

1,000 VMs that boot from one base all want the same 3,000 chunks. The aim is that no storage node
serves more than twice the mean.

## Built and measured

[ways.patch](hot-chunks/ways.patch) applies to `0edc798`, and builds three other ways into the product:
no cache of data at the hosts; each chunk read through one host that its fingerprint chooses; and six more
copies, kept in the memory of other storage nodes from the first time each is asked.
[storm.sh](hot-chunks/storm.sh) boots 64 clones of one disk on 8 hosts and 24 storage nodes. The real disk
replays a Debian web server's boot. The synthetic one (seed 11) makes 1,600 reads, a tenth of them different
in each clone. One run each, of a development build on five cores, so seconds mostly measure total CPU.

| Way | Disk | Seconds | From storage nodes, MB | From hosts | Busiest machine, MB | Busiest storage node / mean |
|---|---|--:|--:|--:|--:|--:|
| **Host caches** | real | 9.0 | 304 | 0 | 14.6 | 1.15 |
| | synthetic | 8.3 | 586 | 0 | 27.0 | 1.11 |
| No cache | real | 22.2 | 1,866 | 0 | 97.2 | 1.25 |
| | synthetic | 17.0 | 3,287 | 0 | 155.6 | 1.14 |
| Caches, and hosts serve each other | real | 11.2 | 38 | 300 | 44.1 | 1.41 |
| | synthetic | 7.6 | 150 | 582 | 75.5 | 1.14 |
| Caches, and nine copies | real | 11.5 | 439 | 0 | 20.7 | 1.13 |
| | synthetic | 13.3 | 883 | 0 | 39.2 | 1.07 |

Hosts that serve each other triple the busiest machine's load, as the simulation below predicted, for a time
that is better once and worse once. More copies did worse than it predicted. It took them as already there,
and making them during the storm costs about 45% more reads when only eight hosts want each chunk. They should
pay only with many more hosts than copies, which was not run.

## Simulated at full size

`journal/disk-studies` (`hot`) **simulates** who serves what: 1,000 VMs on 100 hosts read the
chunks of a real boot from 300 storage nodes, each read going to a random copy. It counts bytes
before compression, and has no notion of time.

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
backlog should even that out, but it was not measured at that size.

Prefetching needed two changes to work with a shared cache. The cache library admits new items to a
probationary queue of 3% of its size, too short for a prefetched chunk to last until it is read, so
that queue is set to half. And a disk prefetches at most an eighth of the cache ahead of its guest.
Both were reasoned from the library's design, not measured.
