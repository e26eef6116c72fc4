# A stored chunk was reported absent when failures overlapped

Found by a model that read the design.

**How it showed.** A read said that no good copy was left while one was on a node that was down: after one owner was rolled back and
another died, or the only owner with a copy was wiped while its stand-in was down. A join that changes the stand-ins could do the same.

**Cause.** A read passed over nodes that were too few to have confirmed the chunk. That holds only if no disk has forgotten it.

**Fix.** A chunk is absent only once every holder and stand-in has said so. That holds for `verify`, the survey for
damage and exports. [Transfers and disks still presume](wrong-copy-calls-chunk-lost-after-rollback-and-death.md), and so do seals.

**Test.** `a_wiped_owner_cannot_make_a_chunk_absent_while_its_stand_in_is_down` and
`an_owner_that_is_rolled_back_cannot_make_a_chunk_absent_while_another_is_down`. `ballot_model.rs` has a disk that forgets, and finds the
wrong answer if the reader presumes (`PresumeOfAForgetfulDisk`).

A cycle presumes too, for the pages of an open transfer, [with a guard of its own](promise-gc-sweeps-copy-after-rollback-and-death.md).

**Cost.** A chunk that really is lost is named and mended only once its owners and stand-ins are all up, or have been replaced.

<!-- area: storage -->
