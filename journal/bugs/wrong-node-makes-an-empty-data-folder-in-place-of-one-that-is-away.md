# A node made an empty data folder in place of one that was away

**Found by** a tester (a model), in a fix that had not been released.

**How it showed.** The only node's data folder was moved. It wrote its catalog into a new one, called every snapshot lost, and then refused the real folder.

**Cause.** The voter wrote its file again whenever that had left its path, and made every folder on the way.

**Fix.** It does so only if the file has no name left, and only into a data folder that exists. See [the decision](../files-that-are-away.md).

**Test.** The case of this name.
