# An old snapshot of a wide flock could not be used while its guests wrote

Found by a tester of the core, a model. With 8,000 disks that each took a write in 32 s, an export of one VM had not begun after 90 s.

**Cause.** Exports, copies and clones read the record of every present disk, only for its boot profile. Any fold then made the transaction start over.

**Fix.** From its third attempt on, such a transaction leaves a running flock's disks alone.

**Not chosen.** Reading the profiles outside the transaction. One could be replaced and collected before the pin commits.

**Again, for `verify`.** On a loaded machine it once passed 30 s, where it usually takes 0.6. It pins a running flock 32 VMs at a time, and did so in turn. The case's folds sweep through the disks in the same order,
so a `verify` that caught up with them could wait at every part, for a whole sweep of 32 s. That is reasoned, and was not reproduced. The parts are now pinned side by side.

**Test.** `cases/disks/hang-snapshot-of-busy-wide-flock-cannot-be-used.py`.

**Cost.** Such a copy or clone has the snapshot's own boot profiles, which may be older, and such a clone does not improve its parent's.
