# A restored site took a hand-over twice, and ran a flock that it had moved on

Found by the model that fixed [the same mistake at a source](promise-restored-refused-hand-over-gives-two-writers.md), and also by a tester, a model. East died before it heard that west had taken the flock.
West moved it to north and was restored from a backup of before the hand-over, which east then repeated.

**Cause and fix** are the same. A destination drops the mark if the source still offers the move, which shows that it was never taken. A [late offer](promise-late-offer-makes-restored-site-take-hand-over-twice.md) does not.

A restored site that [refused the repeat](promise-restored-site-refuses-hand-over-that-it-took.md) was another bug.

**Test.** The case of this name.

**Cost.** Such a move ends as `failed`, with its flock stopped at the destination. Its data still arrives.
