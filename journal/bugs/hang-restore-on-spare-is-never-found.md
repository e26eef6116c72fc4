# Nobody found a catalog that was restored on a spare

Found by the operator tester, a model. With all voters lost, the restored spare led, and every other node went on asking
the dead voters.

**Cause.** Nodes saved only the voters.

**Fix.** They save all catalog nodes in `catalog-spares.json`, and a search asks eight of those in turn.

**Test.** `cases/catalog/hang-restore-on-spare-is-never-found.py`.

**Not taken.** Adding spares to the seeds. A restarted voter counts those as voters that must answer.

**Cost.** One more file in a node's folder.
