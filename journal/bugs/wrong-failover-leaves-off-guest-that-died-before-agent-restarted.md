# A failover left off a guest that had died before its agent restarted

**Found by** a tester (a model) of how copies converge.

**How it showed.** The failover was `done`, with the flock stopped.

**Cause.** [The fix for guests that power off](wrong-failover-boots-guest-that-powered-off.md) took a VM with no error for one of those. I had wrongly guessed that the error outlasts the agent.

**Fix.** The launch's state file records that its guest died, and the host goes on reporting that.

**Test.** The case of this name.

**Cost.** None.
