# A job that was cancelled at its destination with the link cut could end differently at its source

Left by [an earlier fix](wrong-copy-is-done-there-and-cancelled-here.md), and shown by a model.

**Cause.** The destination sees the same whether the source has called the job done, cancelled it or heard nothing. So no outcome that it picks is sure to agree.

**Fix.** It picks none, and [shows `unknown`](../one-outcome.md) until it has heard. `site unpair` ends a lost source's jobs.

**Tests.** The case of this name, `wrong-job-fails-there-and-is-cancelled-here` and `wrong-move-is-done-there-and-fails-at-restored-source`.
