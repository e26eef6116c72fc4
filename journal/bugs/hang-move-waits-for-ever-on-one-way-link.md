# A move without `--detach` waited for ever if its destination could not dial back

Found by a tester of [a fix](promise-move-fails-instead-of-waiting-for-upgrade.md), a model.

**Cause.** Any answer lifted the limit of 25 s, also one that said that the source was unreachable.

**Fix.** An offer that fails because either site is unreachable keeps its limit.

**Test.** The case of this name. **Cost.** None.
