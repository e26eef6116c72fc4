# An import takes an overlay whose raw base is cut short

A tester, a model, cut a partitioned base in half, and its qcow2 overlay imported.

**Cause.** [The check of partitions](wrong-import-takes-disk-that-its-partitions-do-not-fit.md) covered only the file that a flock file names.

**Fix.** It covers each raw layer of a chain.

**Test.** The case of this name.
