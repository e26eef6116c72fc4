# With a stand-in down, a write to a lost block wedges its flock

**Open.** Found by a tester of the fixes, a model. The fix of `wrong-copy-calls-chunk-lost-after-rollback-and-death` caused it.

**Cause.** A stand-in may have the last copy of a chunk, and only it knows. So while it is down, the write can be neither folded nor given up.
`stop` stalls and names the node, and `restore` is unavailable. Starting or removing the node ends that.

**Tried, and undone.**

- Failing such a `stop` as over lost data. `restore` then [gave up writes that were not lost](loss-restore-gives-up-writes-over-data-on-down-node.md), which is worse.
- Failing the `stop` after a minute's stall, while `restore` refuses at once and names the node. The flock still could not be restored.
  The command line already names the node when it gives up on a stalled job, and that job goes on by itself when the node returns.

**Not tried.** Having `restore` set the disks aside with their journals, as `promote` does with an arriving flock. The manual promises that
`restore` saves what it replaces as a snapshot, and a map cannot hold a part of a block.

**Test.** `cases/hang-stand-in-down-wedges-stop-over-lost-block.py`, expected to fail.
