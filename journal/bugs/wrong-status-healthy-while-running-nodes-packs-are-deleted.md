# A running node whose packs were deleted stayed healthy

**Found by** a tester (a model).

**Cause.** The node read the packs through descriptors that it still had open, and only the scrub opened them by name, every 50 minutes.
It also went on appending to the deleted newest pack, and confirmed those chunks.

**Fix.** The check that runs every 2 s lists the folder, and compares each open pack with the file of its name. One that is open is copied back
under the same name, so the index needs no change. The chunks of any other are reported for repair. A sync of a file with no name fails.
A node whose whole folder was replaced counts as down.

**Not chosen.** Moving the live chunks to a new pack, as compaction does. That needs a checkpoint before the pack's raises and deletions are safe.

**Test.** The case of this name, and `deleted_packs_are_put_back_if_they_are_open_and_reported_if_not`.

**Cost.** One `fstat` for each sync, and a listing of the folder every 2 s. A scrub that reaches the pack within those 2 s reports it lost, and does not save it.
