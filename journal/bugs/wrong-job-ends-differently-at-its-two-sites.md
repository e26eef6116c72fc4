# A job that is cancelled at its destination with the link cut can end differently at its source

**Open.** Left by [an earlier fix](wrong-copy-is-done-there-and-cancelled-here.md), and shown by a model. A copy that has all arrived is `failed` at its destination, and `done` or `cancelled` at its source.
The error says that the source's word is unknown. The snapshot is whole.

**Cause.** Each site must be able to end a job alone, since the other may be lost. The destination sees the same whether the source has called it done, cancelled it or heard nothing.
So no outcome that it picks is sure to agree.

**Weighed, and not tried.** Refusing the cancel would keep a lost source's jobs open for ever. Taking the source's outcome once the link is back would change a job
that had been shown as ended, which is [a bug of its own](wrong-finished-copy-is-cancelled.md), and the sites would still differ until then.

**Test.** The case of this name, which is expected to fail.
