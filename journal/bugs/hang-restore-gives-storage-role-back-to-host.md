# A restore gave the storage role back to a host

**Found by** a tester (a model) of storage. The restored site stayed `at_risk`, and `verify` hung.

**Cause.** The node's record kept the backup's roles, so its heartbeats passed for those of a storage node, and the others waited for it.

**Fix.** Such a node reports its store as failed, and so counts as one that has left since the backup. Any other role that it has dropped leaves its record.

**Rejected, unbuilt.** Dropping the storage role too. The layout and the roster name the node, and only a removal accounts for its chunks.

**Cost.** The operator must remove it and join it again.

**Test.** The case of this name.
