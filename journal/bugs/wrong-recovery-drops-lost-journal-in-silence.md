# After `site recover`, a disk lost its journal without a word

**Found by** a tester (a model) that followed the runbook for too few storage nodes.

**How it showed.** Three storage nodes were lost and no voter. The flock launched without its flushed writes, and `status` was healthy.

**Cause.** A recovery treated its log as a backup, whose journals may have been folded and deleted since. Such a disk goes back to its last fold.

**Fix.** Where the voters prove that the log has every commit, a missing journal is damage.

**Test.** The case of this name.

**Cost.** The operator must `restore` such a flock, as after any loss of a journal. Without that proof, a lost journal still cannot be told from a deleted one.
