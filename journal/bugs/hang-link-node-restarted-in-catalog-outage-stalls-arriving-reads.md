# A link node that restarted while the catalog was down stalled arriving disks

Found by a tester, a model. Reads took 22 s or more, against 0.01 s while that node stayed dead. 0.6.0 has it too.

**Cause.** The node had no pairings, and waited for the catalog before it failed any request. That was too slow for the question by which others learn to pass over it.

**Fix.** It waits 2 s for the catalog, and then says that it is still starting. It answers that question without the catalog.

**Test.** The case of this name. **Cost.** None. The first reads still wait until the node is passed over.
