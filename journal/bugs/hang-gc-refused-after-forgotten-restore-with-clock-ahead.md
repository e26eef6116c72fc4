# Collection was refused after a forgotten restore whose clock was ahead

It is what remained of [a tester's find](hang-no-way-back-from-restore-with-clock-ahead.md), and a reviewer noticed it. Both are models.
After a restore with a clock 300 days ahead, every node's record of it and every catalog file were deleted, and the backup was restored again.
The site served and lost nothing, but `gc` was refused.

**Cause.** Chunks bore stamps above the new catalog's generation, which is the sign of a catalog that has been rolled back.

**Fix.** Those stamps are a record of the restore too. A restore now goes above the highest in its own node's packs. A node with no store
[takes a second restore](hang-gc-refused-for-good-after-restore-on-node-without-store.md).

**Not taken.** Raising the generation at the first `gc`. That would also let a catalog sweep that had been rolled back to just after an earlier restore, and would leave
the other counters behind.

**Test.** The case of this name.

**Cost.** A restore reads the newest pack of each data folder, about 256 MiB at most.
