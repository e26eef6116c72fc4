# A restored destination waited for a move that had ended

Found by the leads tester, a model. Its job ran for good, could not be cancelled, and blocked the next move.

**Cause.** A destination only answered letters, and the source had parted.

**Fix.** A destination asks the source about a move that it still expects, or a copy that has stalled, every 5 s
(`transfer/recheck.rs`). It gives the job up if the source has no run of it.

**Test.** `cases/moves/hang-restored-destination-awaits-ended-move.py`.

**Cost.** As for `hang-ghost-move-after-restore`. If the flock had stayed at this site, it is a copy at both until it is
promoted.
