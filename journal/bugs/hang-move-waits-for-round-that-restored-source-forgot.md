# A restored source waited for good for a round that its destination had passed

Found by a model that looked for the mirror of [a restored destination's hang](hang-move-waits-for-round-that-restored-destination-forgot.md). The job stayed `running`, and both sites said `ok`.

**Cause.** The source heeds only reports of its own round, and the destination was at a later one.

**Fix.** Such a report fails the move, and the flock stays at its source. It can be moved again.

**Not taken.** Going on. The source would give the number of a forgotten round to other contents, and the destination would take the old for the new.

**Test.** The case of this name.
