# A drain that changes its runner fails if a VM is off

**Open.** Found by a tester of the fixes, a model. With one link node cut from the host, 6 of 10 drains failed. The guests ran on.

**Cause.** By the code, `carry` takes a VM whose state is unknown for running, and [the next runner](promise-stop-and-snapshot-fail-on-cut-off-runner.md) inherits that list.

**Not tried.** Looking for a better runner before the list is made.

**Test.** The case of this name, which is expected to fail.
