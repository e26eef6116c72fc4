# A restored site refused a hand-over while its own onward one was on its way

Found by a tester, a model, in [the fix that asks the other partners first](promise-restored-site-refuses-hand-over-that-it-took.md). The source and a third site both ran the flock.

**Cause.** The question overtook the old hand-over at the third site, which had been paused. Only the answer's term was read.

**Fix.** The refusal also waits while a partner has a move of the flock to settle, as a confirmation does. The model was not extended for this.

**Test.** The case of this name. It is a race, which the tester hit in 3 runs of 3.

**Cost.** That wait, during which the flock runs nowhere.
