# A failed export stayed failed under its request id

Found by the tester `t2`, a model. The export's snapshot failed with a host down, and with the host back the same command gave the same error.

**Cause.** [The receipt for that snapshot](promise-request-id-acts-twice.md) was forgotten only by commands on flocks, which an export is not.

**Fix.** An export that fails forgets it too.

**Test.** The case of this name.

**Cost.** One transaction for each failed export.
