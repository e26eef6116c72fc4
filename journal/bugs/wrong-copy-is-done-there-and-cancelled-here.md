# A copy was done at its destination and cancelled at its source

Found by the model that wrote [an earlier fix](wrong-finished-copy-is-cancelled.md). The copy finished with the link cut, and a cancel reached only the source.

**Cause.** Each site could end the job by itself.

**Fix.** Only the source calls a copy done, on the destination's own report, [never on a caller's word](hang-stalled-copy-that-ended-there-cannot-be-cancelled.md).
The destination commits the snapshot and closes its hold as before, but leaves the outcome open. Either site may dial to settle it. If the source has forgotten the job, it is done.

**First attempt.** The destination sent its report into the cut link, where it outlasted a cancel there, in 3 runs of 5. It now reports only just after the source has answered.

**Left.** With the source lost, a cancel at the destination cannot know what the source decided. It ends the job as `failed`, with an error that says so.
If the link was cut between the report and its answer, the source says `done`. No further message could rule that out.

**Test.** The case of this name.

**Cost.** The destination's job ends up to a round trip later, or when the link is back, and counts against `--jobs` until then. A cancelled copy's snapshot may be whole at its destination.
