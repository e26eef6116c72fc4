# A site that 0.8.0 filled with journals stays full

**Found by** a model that read the fix for [journals' room](../room-for-journals.md), and then shown by this case. Forty guests had filled a node to its last byte, and after the upgrade no fold could store anything.

**Cause.** None of those journals was folded, so nothing could be punched out. A start frees the 2 MiB of ballast, and any flush log of 32 MiB, but chunks had to leave a quarter of the slack.

**Fix.** While journals take more than the slack, chunks need leave only half of the most that the disk has had free since the start. Each fold frees its journal, which brings the usual reserve back.

**Test.** The case of this name. With blocks that do not compress, so that only seven of forty folds fit at first, it passed in four runs of four.

**Cost.** A node that restarts in that state has half its reserve for collection.

**Left.** If no whole fold fits in that half, the disk needs more room from outside: every byte on it is a confirmed write.
