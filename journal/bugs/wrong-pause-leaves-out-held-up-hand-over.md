# `pause_ms` left out the time for which the hand-over was held up

Found by a model while it wrote the case for [a cut after the hand-over](promise-cut-after-hand-over-overruns-pause.md). A guest that
was paused for over 12 s was reported with 3.4 s. `downtime_s` is the same figure.

**Cause.** The letter says how long the guests have been stopped when it is written, and the destination adds only its own time. The sites
share no clock, so nobody counted a delay on the way.

**Fix.** Each report says when its letter arrived, by the destination's clock. A flock is handed over only within a second of a report, so the source
can date the stop on that clock. It records that date and sends it with the hand-over, and the destination takes the earlier of the two.

**First attempt.** If the source has counted a second more than the destination reports, it writes once more, and the destination corrects its figure.
That came a round trip too late for `move`, which prints whichever site answers first. It stays for the case that the letter before the hand-over was
held up as well. The first figure is then short by that letter's delay, which its timeout keeps to a few seconds.

| Not built | Why not |
|---|---|
| Time it at the source, until the answer comes | An answer that is held up would count as a pause |
| Keep the offset between the sites' clocks from the job's first letter | A step or drift of either clock in the hours between would spoil the figure |
| Have `move` always wait for the source | It would return a trip later, and not at all with the link cut |

**Test.** The case of this name, and `a_repeat_corrects_the_downtime_of_a_hand_over_that_was_held_up` in `crates/flock/src/transfer/answer_tests.rs`.

**Cost.** An optional field each in the job, its letters and its reports. One more round trip, of at most 5 s, before the source records a launch
whose answer took over a second to return.
