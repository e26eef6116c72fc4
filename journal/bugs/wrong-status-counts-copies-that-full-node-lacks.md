# `status` counted copies that a full node lacked

Found by a tester (a model) of a running site. With one node full and one down, a fifth of the chunks had one copy, and the site was only `degraded`.

**Cause.** Every owner that had caught up since its start counted as a whole copy.

**Fix.** Each node reports whom it owes copies. An owner that is owed some, or has comparisons due, does not count if it has too little room for a fetch.

**Test.** [The case](../../cases/storage/wrong-status-counts-copies-that-full-node-lacks.py).
