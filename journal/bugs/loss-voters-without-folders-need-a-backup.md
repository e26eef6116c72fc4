# Voters that have all lost their folders must come back from the best log

It has three voters and no backup, and tries the one with the oldest log first.

**Cause and fix.** This is a further case for [the entry that has both](loss-intact-log-is-dropped-once-its-node-folder-is-lost.md).

**Test.** [The case of this name](../../cases/catalog/loss-voters-without-folders-need-a-backup.py).
