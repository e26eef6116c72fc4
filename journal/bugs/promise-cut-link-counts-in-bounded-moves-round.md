# A cut link during its rounds fails a move with `--max-pause`

Suspected by the model that fixed [the same for the queue](promise-queued-rounds-fail-bounded-move.md), and shown by another. The move blames guests that have written 11 MiB. They run on.

**Cause.** The cut counts in the round's time. That gets the guests slowed, and uses up the minute that is allowed for slowing them.

**Tried, and undone.** A round with the link cut for over a tenth of it counted as a first round, and a cut ended any slowing, saving the rest of its minute.
The case passed, but [a short cut then failed a busy flock's move](promise-short-cut-ends-slowing-and-fails-bounded-move.md).
With the slowing resumed at the first answer, that move still failed in 5 runs of 5. The machine was so busy that one run with no cut failed too, so that attempt is unproven.

**Not taken.** Subtracting the cut: the next round carries all that was written during it, and would seem to grow. A new minute after each cut would break the bound on slowing.

**Test.** The case of this name.

**Fixed in 0.8.0** by [forecasts from rates](../forecasts.md).
