# A queued move stopped its flock's schedule

Found by the `newcomer` tester, a model.

**How it showed.** From the moment a move was queued, the schedule made no snapshot and no copy, for as long as the move waited.

**Cause.** The schedule paused for any unsettled move.

**Fix.** It pauses only for one that the destination has answered and that is neither queued nor stalled.

**Test.** `a_schedule_goes_on_while_a_move_is_queued` in `crates/flock/src/protect/tests.rs`.

**Cost.** A move whose turn comes during a scheduled cut waits for that cut.

<!-- area: moves -->
