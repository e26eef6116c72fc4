# A copy that had finished unheard could not be ended at its source

Found by a tester, a model. The first fix for [cancelling a finished copy](wrong-finished-copy-is-cancelled.md) caused it. The job kept its place in the quota for as long as the link was cut.

**Cause.** The cancel went only to the destination, which refused it, so nothing reached the source.

**Fix.** It goes to the source, with `done` set. A source at which the copy is stalled ends it as `done`. It keeps the data and goes on writing to the destination, so a wrong word loses nothing.

**Test.** The case of this name.

**Cost.** One optional parameter. A source on 0.6.0, or one that has yet to notice the cut, still cancels the copy.
