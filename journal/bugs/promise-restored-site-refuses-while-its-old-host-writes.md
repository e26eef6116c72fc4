# A restored site refused a hand-over while its own old host still wrote the flock

Found by a tester, a model. West's catalog node was restored while cut from its other node, whose guest went on. East was refused and took the flock back, and both confirmed flushes.

**Cause.** A refusal also says that nobody writes here, and only other sites were asked.

**Fix.** Unless a partner knows of a later term, the refusal waits for the checks that a confirmation makes, by way of `recover::require_evidence`: enough nodes have reported and closed
their segments, one of them is as old as the backup, and every site that they name is paired. The model has no nodes, and was not extended for this.

**Test.** The case of this name, which also shows that east gets the flock back once the cut is healed.

**Cost.** The flock runs nowhere during that wait. If the restored site has kept no node's folder, the source needs `promote --force`.
