# `pause_ms` leaves out the time for which the hand-over was held up

**Open.** Found by a model while it wrote the case for [a cut after the hand-over](promise-cut-after-hand-over-overruns-pause.md). A guest that
was paused for over 12 s was reported with 3.4 s. By the code, `downtime_s` of any move is short in the same way.

**Cause.** The letter says how long the guests have been stopped when it is written, and the destination adds only its own time. The sites
share no clock, so nobody counts a delay on the way. A letter that fails and is written again has the right figure.

| Considered, and not built | Why not |
|---|---|
| Time it at the source, until the answer comes | An answer that is held up would then count as a pause |
| Keep the offset between the sites' clocks from the job's first letter | A step or drift of either clock would spoil the figure of moves that met no fault |
| Correct it from the next letter | `move` has printed it by then, and a finished move sends no such letter |

**Test.** `cases/wrong-pause-leaves-out-held-up-hand-over.py`, expected to fail.
