# A promotion was done without the old home having been told

Found by a tester, a model. A flock's snapshot reached north by way of east, and was promoted there. The job ended at once, and the home, west, wrote on. 0.6.0 has it too.

**Cause.** The job told only the paired sites, and none of them told another.

**Fix.** A site to which a promotion is news records a notice for each other paired site, in the transaction that takes the term. The job ends by [a canvass](../canvass.md).

**Test.** The case of this name.

**Not taken.** Stalling until the old home is paired. The promoted site may not know where the flock has moved, and both would write meanwhile.
