# With a stand-in down, a write to a lost block wedged its flock

Found by a tester of the fixes, a model. The fix of `wrong-copy-calls-chunk-lost-after-rollback-and-death` caused it.

**Cause.** A chunk that was only presumed absent made a fence unavailable, so `stop` tried for ever and `restore` waited behind it.

**Fix.** Such a `stop` fails again. Its error says that the data is lost or out of reach, and names the nodes that may have it.

**Test.** `cases/hang-stand-in-down-wedges-stop-over-lost-block.py`.

**Cost.** An operator who restores a snapshot in spite of that error gives up the writes to those blocks, though such a node may have had the rest of them.
