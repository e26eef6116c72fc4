# A promotion was done without the old home having been told

Found by a tester, a model. A flock's snapshot reached north by way of east, and was promoted there. The job ended at once, and the home, west, wrote on. 0.6.0 has it too.

**Cause.** The job told only the paired sites, and none of them told another.

**Fix.** A site to which a promotion is news records a notice for each other paired site, in the transaction that takes the term. The job waits until those are answered.
Sites further off are told in the same way, but the job does not wait for them.

**Test.** The case of this name. The models have two sites, between which nothing is passed on.

**Not taken.** Stalling until the old home is paired. The promoted site may not know where the flock has moved, and both would write meanwhile.

**Cost.** The job stays open while a site that is paired with a paired site is unreachable, as it does for a paired one.
