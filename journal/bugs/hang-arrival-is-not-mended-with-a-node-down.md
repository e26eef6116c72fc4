# An arrival was not mended while a storage node of its destination was down

Found by a tester, a model, in [the new mending](../stuck-arrivals.md).

**Cause.** Chunks were fetched only once they were certainly absent. **Fix.** Whatever the source lacks is fetched, and only naming damage needs certainty.

**Test.** The case of this name. **Cost.** None.
