# Mending an arrival fetched each chunk from every paired site

Found by a tester, a model, in [the new mending](../stuck-arrivals.md). Two sites each sent all of 4 MiB.

**Cause.** Each site was given the same list. **Fix.** What the site has is dropped from it before each.

**Test.** The case of this name. **Cost.** None.
