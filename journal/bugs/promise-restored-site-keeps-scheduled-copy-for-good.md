# A restored site never pruned one of a schedule's copies

Found by a tester, a model. A regression of [sparing a snapshot that a copy brings back](wrong-copy-of-scheduled-snapshot-is-done-and-gone.md), in no release.
East was restored from a backup of before the flock moved to west. West's next scheduled copy was its first news of that, and outlasted `--keep-last 2`.

**Cause.** A letter's term is taken in after its offer, so east still took itself for the home, and marked the snapshot as brought back.

**Fix.** A job that a schedule started marks nothing.

**Test.** The case of this name.
