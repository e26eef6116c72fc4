# A short cut ended the slowing of busy guests, and so failed their move

Found by a tester, a model, in [the fix for cuts during rounds](promise-cut-link-counts-in-bounded-moves-round.md), which caused it. No release has it.

**Cause.** After a cut the guests wrote at full speed until they had outrun the link again. That took two rounds, whose backlog outlasted the minute.

**Fix.** The slowing resumes as soon as a letter is answered.

**Test.** The case of this name. **Cost.** None.
