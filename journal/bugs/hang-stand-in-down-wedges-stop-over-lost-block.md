# With a stand-in down, a write to a lost block wedges its flock

**Open.** Found by a tester of the fixes, a model. The fix of `wrong-copy-calls-chunk-lost-after-rollback-and-death` caused it.

**Cause.** A chunk that was only presumed absent made a fence unavailable, so `stop` tried for ever and `restore` waited behind it.

**Tried, and undone.** Failing such a `stop` as over lost data. `restore` then [gave up writes that were not lost](loss-restore-gives-up-writes-over-data-on-down-node.md), which is worse.

**Left to try.** Failing the `stop`, while `restore` refuses and names the node.

**Test.** `cases/hang-stand-in-down-wedges-stop-over-lost-block.py`, expected to fail.
