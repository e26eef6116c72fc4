# A short cut of the link failed a move with `--max-pause`

Found by a tester, a model. The move blamed the guests' writes.

**Cause.** [The cap on an overrun](promise-shutdown-burst-overruns-pause.md) took any overrun for a burst if the destination answered at the deadline.

**Fix.** The move tries again after its first overrun, and fails at the second.

**Test.** `cases/moves/promise-short-link-cut-fails-bounded-move.py`.

**Cost.** An optional field. Guests that always write too much as they stop are booted twice before the move fails.
