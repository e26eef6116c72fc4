# A copy that had finished unheard could not be cancelled

Found by a tester of the fixes, a model. While the source could not dial the destination, the job stayed `stalled` there and kept its place in `--jobs`.

**Cause.** The command line saw that the copy was done, and [sent the cancel only to the site that said so](wrong-finished-copy-is-cancelled.md).

**Fix.** A copy is now [done at its source first](wrong-copy-is-done-there-and-cancelled-here.md), and until then it can be cancelled.

**Tried, and undone.** The command line told the source that the copy was done. A caller's word is no proof: it
[made jobs `done` falsely](leak-copy-called-done-pins-its-data-for-good.md), [pinned data for good](leak-copy-ended-as-done-is-pinned-for-good-after-restore.md)
and [brought the wrong label back](wrong-finished-copy-is-cancelled-before-it-stalls.md).

**Test.** The case of this name. With the fix, its copy was done before the cancel, so a reviewer, a model, rewrote it to cut the link both ways.
