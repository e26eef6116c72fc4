# Which pages of a guest need not cross

## The problem

An earlier study found most of a guest's memory to be zeros or blocks of its own disks. The source does not know what the destination
holds, and the destination's pages are inside a QEMU where its agent cannot read them.

## Choices

**Finding a page's block.** Hashing the disks at move time costs time in proportion to their size. So the host hashes each block as it serves it,
into a table of 16 bytes for each page of the guest's memory. The destination fills the same table from the references that it resolves, so a guest that
moves on again still has its cache known: a small guest had 7,002 pages on disk going out and 6,640 coming back.

**References are hints, checked by the source.** A strong hash for each reference would add 16 bytes to about 5. A reference carries 2 bytes of
check instead, and the destination returns one BLAKE3 hash of all that it found for a batch. The source sends again what was lacking, or the batch's every
reference if the hash is wrong, in a later batch. No batch waits on a repair, and the last is sent only after every receipt that could ask for one.

**Deltas need no copy at the destination.** They are written as QEMU's XBZRLE records, which it applies to its own memory. The source keeps only pages that
have changed once already, so a page's first change crosses whole.

**Siblings.** We first matched pages only between one pair of hosts, with no calls, and waited 0.3 s for a page that a reference had overtaken. Then one source host kept
the table for the whole flock, the destination's hosts fetched from each other, and the wait became 5 s. The same six Debian guests, on two hosts at each site:

| | Memory on the link | Pages referred to in vain, for each guest |
|---|--:|--:|
| Between one pair of hosts | 210 MB, 219 MB | 99 to 3,420 |
| Across the flock | 167 to 173 MB, in six moves | 3 to 212 |

The two changes were not measured apart. With 50 guests on many hosts, the first way would find almost nothing.

**Pushing through a link that is paced by pulling.** A host that waited in a request for pages would hold credit while the guest is idle. So the source pushes, and
its link node first has the far one borrow credit for the batch. That costs each round a second round trip, which the last pages skip. A round's time is then
a cautious forecast of the pause: a last round of 232 ms was followed by a pause of 240 ms with the hand-over.

## Like pages

With the choices above, six guests took 165 MB, and QEMU's multifd with zstd 590 MB. That is 28%, against a target of a quarter.

**The initrd.** One guest of each run sent 14 MB more than a dump of its memory predicted. QEMU copies the initrd into memory itself, so no disk had served it. Boot files now count as further disks: 149 to 157 MB.

We then tried codings on dumps of the six guests, for the 874 MB that are neither zero, on a disk nor repeated:

| Coding | MB | Processor seconds |
|---|--:|--:|
| zstd 1, in batches of 2 MiB | 146 | 2.2 |
| zstd 3 | 135 | 3.3 |
| zstd 7, and 9 | 127, 127 | 12, 16 |
| zstd 3 in batches of 8 MiB, and over a whole guest with long matches | 134, 131 | 3.6, 6.3 |
| zstd 3, after XOR with a like page from the same host, found by one mark, and by two | 116, 111 | |
| The same with two marks, from any host | 103 | |
| **From the same host, by subtraction, if under half the words differ** | 112 | |

Each guest has the same kernel at another address, and no window of zstd reaches a sibling. Counting words makes a third fewer references than counting bytes does, for 1.6 MB. Likeness across hosts would need the pages
fetched between the source's hosts, for 8 MB. Only pages that crossed whole serve as bases, so two batches can never wait for each other.

Real moves now take 125 to 133 MB, or 22% of QEMU's. Fifty idle guests fell from 410 to 190 MB. Four guests with 256 MB of unique heap each take 446 MB, which is 42% of QEMU's 1,060:
their heaps alone cannot go under 268 MB, which is 25%. [Where the time went](live-speed.md) is a separate entry.
