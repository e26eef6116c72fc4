# A hand-over deleted the copies that gave a passing read error

Found by a tester of the fixes, a model. Three storage nodes were drained while their disks gave I/O errors for ten seconds. All six nodes ended up empty.

**Cause.** A node sends no chunk that it cannot read, and its peer took that to mean that the chunk had been dropped. So the new owner counted as caught up and acknowledged the
offer, and the old owner deleted the partition.

**Fix.** A node that was not sent a chunk asks whether the peer still lists it. If so it copies the rest, and then fails the pull or the offer, which is tried again.

**Not chosen.** Having the old owner keep such copies: the drain would still finish, and `node remove` would pass. Having the sender fail: one bad sector would
hold back every chunk after it, and a sender of 0.6.0 would not do it.

**Test.** `cases/moves/loss-hand-over-deletes-copies-that-gave-read-errors.py`.

**Cost.** If a chunk's only copy stays unreadable, rebalancing does not finish until that node is removed by force, or the chunk is written again or collected.
