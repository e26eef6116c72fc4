# A copy of an arriving flock held up `stop` and `launch`

Found by a tester, a model. With the link cut, the copy's cut waited for a block and kept the flock's lock.

**Cause.** [The fix for snapshots](hang-waiting-snapshot-blocks-stop-and-launch.md) missed that a copy makes the same cut. A move waits for the flock to arrive before it takes the lock.

**Fix.** `end_cut` also ends a copy.

**Test.** The case of this name.

**Cost.** That copy fails, and must be asked for again.
