# A live move that changed its runner failed if a VM was off

Found by a model that looked for [the drain's mistake](promise-drain-on-cut-off-runner-fails-for-a-vm-that-is-off.md) elsewhere. Cause, fix and cost are the same.

**Test.** The case of this name.
