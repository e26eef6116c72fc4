# A partner that was overruled fences a restored flock

**Cause.** A restored home gave way at once to any partner's own claim. That partner was fenced later, which left no home.

**Fix.** No letter fences a restored home, be it a claim or a late offer. Only the latest term of all its partners does. See [the census](../census.md).

**Test.** The case of this name.
