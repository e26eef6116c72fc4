# A restore forgot the new addresses of running nodes

Found by a tester, a model. The fix of `promise-rejoin-address-acts-at-once` caused it.

**How it showed.** Nodes that had moved since the backup ran but counted as down, and joining them again did not help.

**Cause.** A node recorded its addresses and roles only when it started.

**Fix.** It does so again whenever the catalog has been restored.

**Test.** `cases/catalog/hang-restore-forgets-new-addresses.py`.

**Cost.** One more watch on the catalog for each node.
