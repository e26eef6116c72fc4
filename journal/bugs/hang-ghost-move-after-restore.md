# A move that its source had forgotten never ended

Found by the operator tester, a model. After the source was restored, the destination's job ran for good and blocked
every later move of the flock.

**Cause.** A destination only answered letters.

**Fix.** A destination asks the source about a move that it still expects, or a copy that has stalled, every 5 s
(`transfer/recheck.rs`). It gives the job up if the source has no run of it.

**Test.** `cases/moves/hang-ghost-move-after-restore.py`.

**Cost.** One small letter every 5 s for each such job. A source of 0.6.0 never gives the final answer.
