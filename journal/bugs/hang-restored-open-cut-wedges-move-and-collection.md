# A restored open cut wedged a move and collection

A tester (a model) found it by crossing arriving snapshots with restores.

**How it showed.** The move ran for ever, and every `gc` failed.

**Cause.** The backup named the cut's stored writes, which had been added to the snapshot and collected since.

**Fix.** The snapshot [keeps them among its former roots](loss-restore-of-backup-from-before-salvage-damages-snapshot.md).

**What is left.** If those writes are lost with their nodes, `status` does not name the snapshot. Deleting it frees the move.

**Test.** The case of this name.
