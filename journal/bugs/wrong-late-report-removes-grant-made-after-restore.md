# A node's late report removed a grant that was made after the restore

Found by a tester, a model. The node remembered a withdrawal from before the restore, and started after the operator had
granted the network again.

**Cause.** A grant had no number, so the backup's could not be told from one made since.

**Fix.** A grant or pairing in a restored catalog records that restore's number. A withdrawal with a lower one leaves it.

**Test.** `cases/tenants/wrong-late-report-removes-grant-made-after-restore.py`. Pairings share the code, and have no test of this.

**Cost.** One record for each right that is given in a restored catalog.
