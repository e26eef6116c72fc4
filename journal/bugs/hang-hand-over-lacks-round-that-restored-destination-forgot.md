# A flock had no home if its destination was restored to an earlier round at the hand-over

Found by a model that looked for [the same mistake](hang-move-waits-for-round-that-restored-destination-forgot.md) elsewhere. The source had given the flock up, and the destination never took it.

**Cause.** The hand-over left out a last round that the destination had once reported. The answer to that is an error with no report, so the source never learnt what was missing.

**Fix.** Every hand-over carries its round. A restored destination still asks its paired sites before the flock may run.

**Test.** The case of this name.

**Cost.** The letter is longer by the flock's description where it used to be left out, as with `--when complete`. That is within the guests' downtime, and was not measured.
