# A survey missed a loss under a disk that folded meanwhile

**Found** by a tester, a model. `status` never named the flock, and nothing mended it.

**Cause.** `examine` surveyed a flock's roots, read them again, and looked for the broken ones among those. After a fold it found none, and took the flock for whole until the next loss. The same race could delete a true record of damage.

**Fix.** A state is judged by the roots that were surveyed. If the guest has since written over the loss, the next pass clears the record. A root that was folded over is not pinned, so the survey is made again if a collection began meanwhile, and also if the disks were replaced.

**Rejected, unbuilt.** Repeating until the roots hold still would never end under a busy guest.

**Test.** The case of this name.
