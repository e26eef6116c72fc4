# The `gc` after a restore made `protection` name no copy

Found by a tester of [a fix](wrong-protect-again-disowns-the-copy.md), a model.

**Cause.** The same mistake, where the plan is rewritten to end the sparing of snapshots.

**Fix.** That too keeps the term from which copies count.

**Test.** The case of this name. **Cost.** None.
