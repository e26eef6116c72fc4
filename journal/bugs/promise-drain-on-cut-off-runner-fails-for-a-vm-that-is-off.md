# A drain that changed its runner failed if a VM was off

Found by a tester of the fixes, a model. With one link node cut from the host, 6 of 10 drains failed. The guests ran on.

**Cause.** `carry` took a VM whose state is unknown for running, and [the next runner](promise-stop-and-snapshot-fail-on-cut-off-runner.md) inherited its berth.

**Fix.** The job looks for a better runner before it opens any berth.

**Test.** The case of this name.

**Cost.** One transaction, and a ping of each of the flock's hosts.
