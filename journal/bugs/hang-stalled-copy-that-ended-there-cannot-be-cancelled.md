# A copy that has finished unheard cannot be cancelled

**Open.** Found by a tester of the fixes, a model. It is the price of [not cancelling a finished copy](wrong-finished-copy-is-cancelled.md).
While the source cannot hear the destination, the job stays `stalled` there and keeps its place in `--jobs`. It ends when the link is back.

**Cause.** The command line sees that the copy is done, and sends the cancel only to the site that says so.

**Tried, and undone.** The command line told the source that the copy was done. A caller's word is no proof: it
[made jobs `done` falsely](leak-copy-called-done-pins-its-data-for-good.md), [pinned data for good](leak-copy-ended-as-done-is-pinned-for-good-after-restore.md)
and [brought the wrong label back](wrong-finished-copy-is-cancelled-before-it-stalls.md). Those were worse than the wait.

**Test.** The case of this name, which is expected to fail.
