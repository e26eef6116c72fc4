# A cut link during its rounds failed a move with `--max-pause`

Suspected by the model that fixed [the same for the queue](promise-queued-rounds-fail-bounded-move.md), and shown by another. The move blamed guests that had written 11 MiB.

**Cause.** The cut counted in the round's time. That got the guests slowed, and used up the minute that is allowed for slowing them.

**Fix.** The job records how long its letters go unanswered. If that is over a tenth of a round, the round counts as a first one, which forecasts nothing, unless it fits the bound all the same.
Guests that are being slowed [go on being so after the cut](promise-short-cut-ends-slowing-and-fails-bounded-move.md), for what is left of the minute.

**Not taken.** Subtracting the cut: the next round carries all that was written during it, and would seem to grow. A new minute after each cut would break the bound on slowing.

**Test.** The case of this name, and `a_cut_link_neither_uses_up_nor_renews_the_minute_of_slowing`.

**Cost.** An optional field. A move whose every round is cut that much goes on until it is cancelled. A cut too short for a letter to fail, about 3 s, still counts.
