# On a node with no store, no restore brought collection back

Found by a model while fixing [the same on a storage node](hang-gc-refused-after-forgotten-restore-with-clock-ahead.md). `gc` said to restore the catalog, and was refused again after that.

**Cause.** The restoring node knew of no number as high as the stamps.

**Fix.** A refused cycle records the stamp that it met, and a restore now goes above any such stamp in its backup.

**Test.** The case of this name.

**Cost.** The first `gc` is still refused. The operator must then take a backup and restore that, which stops the flocks again.
