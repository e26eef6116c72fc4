# A short cut ended the slowing of busy guests, and so failed their move

Found by a tester, a model, in [a fix for cuts during rounds](promise-cut-link-counts-in-bounded-moves-round.md), which caused it. No release has it.
A guest wrote 1.4 MB/s over 8 Mbit/s, and the link was cut for 5 s in the third round.

**Cause.** After a cut the guests wrote at full speed until they had outrun the link again. That took two rounds, whose backlog outlasted the minute.

**Fix.** That change was undone.

**Test.** None is kept. On a busy machine the tester's script also failed with no cut.
