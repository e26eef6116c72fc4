# Losing the only catalog node's disk lost all work since the backup

Found by a tester, a model. Every storage node was whole, and `status` said `ok` after the restore.

**Cause.** Only nodes with the catalog role kept a log.

**Fix.** [Storage nodes vote](../surviving-logs.md). A restore refuses to pass over their newer logs without `--force`, and reports what it dropped.

**Test.** The case of this name, and `loss-lone-voters-log-dies-with-it`.

**Cost.** The catalog stops when most of the seated storage nodes do.
