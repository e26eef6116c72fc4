# A live move's pause has no bound once the flock is handed over

**Open.** Known since [the bound](../live-pause.md) was built. If the other site falls silent just after the hand-over, the guests
stay paused until it answers.

**Why there is no fix.** The source cannot tell a letter that was lost from an answer that was lost. In the second case the guests
run at the destination, so going on at the source would run them twice. One of the two promises must give, and it is the pause.

| Considered | Why not |
|---|---|
| The destination takes the flock only before a deadline, and the source goes on after it | The destination may have taken it in time, with its answer lost |
| The destination waits for a confirmation before it runs them | The same doubt then falls on the confirmation |
| A third site decides | A pair of sites has none, and it can be cut off too |

Any protocol has a last letter before which the source may go on and after which the destination may. Silence from that moment leaves each side unable to act, so a shorter
protocol or a later hand-over moves the moment, and does not remove it. It lasts one trip over the link, plus the age of the destination's last answer, which is at most a second.
Asking once more just before would take that second off, and add a round trip to every pause. Once the destination has the flock, a slow attach there cannot be undone either.

Before the hand-over, [every wait for a fold or for the other site is bounded](promise-slow-fold-overruns-live-pause.md). Going back still takes the source's catalog,
since only that can rule a hand-over out, and the disks' journals.

**Test.** `cases/moves/promise-cut-after-hand-over-overruns-pause.py`, expected to fail. Cutting the emulated link missed, since the
letter that was on its way still arrived, so the case pauses the destination's link nodes.
