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

## Beside QEMU

| Guest | QEMU's multifd with zstd, counted at a socket |
|---|--:|
| nginx | 87 MB |
| Tomcat | 120 MB |
| PostgreSQL | 88 MB, 88 MB |

Six such guests make about 590 MB, and the study measured 575. Our 171 MB is 29% of that, and misses the target of a quarter. The study's offline figure for this design was 131 MB, from one capture
compressed as a whole. We compress each 2 MiB alone, and send later rounds too. It found another quarter in coding a page against a sibling's at the same address, which is not built.

`bench/live-move.sh … qemu` has not yet finished a run, on a machine with a load over 100. With a mirror in the background, four guests moved and both PostgreSQL guests had not after four minutes. With a write-blocking
mirror, three moved, each after 2.0 to 2.4 s of memory copying and a pause of 0.7 to 1.0 s by QEMU's count. One failed, and two hung in their first pass. We suspect that multifd's connections
pass each other in the link emulator.

## Open

The first round took 7.3 s for 161 MB at 1 Gbit/s, where the link needs 1.3 s. QEMU's 2 s above suggests that, with the disks held, it gets guests running sooner than we do.
We have not found where the time goes. Candidates are the pacer's start with pieces far larger than it asks for, the 64 MiB that a guest may have in flight counting
references at their full size, and the destination reading 0.8 GB of blocks with no cache.
