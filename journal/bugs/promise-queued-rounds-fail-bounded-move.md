# The queue of copies failed a move with `--max-pause`

Found by a tester, a model. The move of an idle flock failed, and blamed its guests' writes. 0.6.0 has it too.

**Cause.** Each round joined the end of the destination's queue, and the wait counted as time spent sending.

**Fix.** A move keeps its place until its last changes or its hand-over. Only the first round waits, and that forecasts nothing.

**Not taken.** Subtracting the wait: each round would still carry all that was written during it.

**Left.** By the code, a round's time still includes a wait for a limit that is lowered meanwhile. The move can then fail, and the guests run on. [A cut link](promise-cut-link-counts-in-bounded-moves-round.md) counts too.

**Test.** The case of this name. **Cost.** The place stays taken between rounds, and while the guests shut down or their memory crosses.
