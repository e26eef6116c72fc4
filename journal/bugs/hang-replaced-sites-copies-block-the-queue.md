# A lost site's copies kept their places in the queue

Found by the operator tester, a model. The source was founded anew and paired again. Its old copies stalled for good at
the destination, and new ones waited behind them.

**Cause.** A destination never asked whether the source still had the job.

**Fix.** A destination asks the source about a move that it still expects, or a copy that has stalled, every 5 s
(`transfer/recheck.rs`). It gives the job up if the source has no run of it.

**Test.** `cases/homes/hang-replaced-sites-copies-block-the-queue.py`.

**Cost.** As for `hang-ghost-move-after-restore`.
