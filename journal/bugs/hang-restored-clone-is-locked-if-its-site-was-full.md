# A restored clone was locked if its site was full at the restore

Found by a tester, a model. A clone of two disks ran at a backup, which was restored on a full site. Once there was room `stop` worked, but `export` said to `restore` a snapshot, and the clone had none.

**Cause and fix.** As for [a flock that was set aside](hang-set-aside-flock-is-locked-by-later-restore.md): disks that were folded only after the flock was confirmed were never salvaged. Now `stop` does it.

**Test.** The case of this name.
