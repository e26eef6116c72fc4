# A restored flock with no snapshot could not be promoted

Found by a tester, a model. The catalog was restored while the paired site was lost. Every command on a clone said to promote it, and `promote` said that there was no complete copy. 0.6.0 has it too.

**Cause.** `promote` always needed a snapshot.

**Fix.** A restored flock with no sound snapshot has its present state saved as one, and that is promoted. Disks of different instants stay marked until `restore`.

**Test.** The case of this name, and `a_restored_flock_with_no_snapshot_is_promoted_as_it_is`.

**Cost.** None.
