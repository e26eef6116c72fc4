# A refused `launch` ended a waiting copy

Found by a tester, a model, in [the fix that lets `launch` past such a copy](hang-waiting-copy-blocks-stop-and-launch.md). By the code, a waiting snapshot went the same way.

**Cause.** The launch was checked only after it had taken the lock.

**Fix.** It is checked in the transaction that ends the cut.

**Test.** The case of this name.

**Cost.** None. A valid launch that finds nothing to start still ends the cut, since only the hosts know which guests are off.
