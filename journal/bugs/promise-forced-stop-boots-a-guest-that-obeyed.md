# A forced stop booted a guest that had shut down, and then killed it

Found by a tester, a model. The guest obeyed just after its step's share of `--timeout`, while a later step was being asked. 0.6.0 does the same.

**Cause.** Its host took the end of the share for a failed `stop`, after which a late guest is booted again.

**Fix.** The host is given all the time that is left, and only the job stops waiting at the end of the share. So hosts on 0.6.0 need no change.

**Test.** The case of this name.

**Cost.** None.
