# A stopped flock with an old damaged snapshot was never copied

**Found by** the tester of recorded histories (a model). Each copy failed with "has no snapshot named auto-…".

**Cause.** The turn added its snapshot in memory. The check for damage loaded the flock again, and did not find it.

**Fix.** The turn writes the flock to its transaction before it begins a copy.

**Test.** The case of this name.
