# `pause_ms` left out the time for which the hand-over was held up

**Partly fixed.** Found by a model while it wrote the case for [a cut after the hand-over](promise-cut-after-hand-over-overruns-pause.md). A guest that
was paused for over 12 s was reported with 3.4 s. `downtime_s` is the same figure.

**Cause.** The letter says how long the guests have been stopped when it is written, and the destination adds only its own time. The sites
share no clock, so nobody counted a delay on the way.

**Fix.** If the source has counted a second more than the destination reports, it writes once more before it records the launch. The destination
keeps the earliest moment of the stop that any letter implies. In six runs, both sites then said 14.5 to 15.5 s.

**Left.** The destination shows the short figure for the round trip until that letter comes, and `move` prints whichever site answers first. It
also stays if the link fails again just then.

| Not built | Why not |
|---|---|
| Time it at the source, until the answer comes | An answer that is held up would count as a pause |
| Keep the offset between the sites' clocks from the job's first letter | A step or drift of either clock would spoil the figure of moves that met no fault |
| Have `move` always wait for the source | It would return a trip later, and not at all with the link cut |

**Test.** `a_repeat_corrects_the_downtime_of_a_hand_over_that_was_held_up` in `crates/flock/src/transfer/answer_tests.rs`.
`cases/wrong-pause-leaves-out-held-up-hand-over.py` is expected to fail on the first figure.

**Cost.** One more round trip, of at most 5 s, before the source records a launch whose hand-over took over a second to go and return.
