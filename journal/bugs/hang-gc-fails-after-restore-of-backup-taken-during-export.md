# `gc` failed after a restore of a backup that was taken during an export

Found by a tester, a model. The exported snapshot was later deleted and collected. After the restore each `gc` failed on a damaged map, and `status` named nothing.

**Cause.** The restore brought back the export's lease and its pin. Imports and `verify` have the same leases.

**Fix.** A restore ends every unfinished lease in its backup.

**Test.** The case of this name. No test has an import open at the backup.

**Cost.** An import or export that runs from before the backup until after the restore must be started again.
