# A restore ended copies that could have finished

Found by a tester, a model, in the fix of `hang-ghost-move-after-restore`. The source was silent, and came back with a
restored catalog. Its copies of later snapshots were ended at the destination, though it still had every chunk.

**Cause.** The destination ended any stalled copy that its source did not know. The restore's own outage was the stall.

**Fix.** It ends one only if the stall's cause is that the source is certain to lack a chunk. A restored source is not
believed about that before its first `gc`, since the chunk may be on a node that has yet to join again. The destination
asks with a new call, `flock.reprieved.v1`.

**Test.** `cases/catalog/loss-restore-ends-copy-that-could-finish.py`. Its first copy could finish before the fault on a busy
machine, so it now imports first and uses a slower link. `cases/storage/restore-ends-copy-of-collected-data.py` shows that a copy
which cannot finish still ends.

**Not taken.** Waiting for the stall to outlast a few answers of the source. A full destination, or storage nodes that
start after the link node, would still have ended the copy.

**Cost.** A forgotten copy that stalls for another cause waits until that is mended, or it is cancelled.
