# The upgrade forgot plans' request ids

A tester (a model) found it while trying to break [the failover's rules](../failover-evidence.md).

**How it showed.** A plan or `restore --before` from 0.8.0 that was repeated after the upgrade was told to choose a new id.

**Cause.** The fix of `wrong-restore-before-repeats-answer-for-other-time` changed what a receipt holds. A refusal was taken to be harmless, but its advice makes the command act twice.

**Fix.** Such a request also matches a receipt in the stored form of 0.8.0.

**Test.** The case of this name.

**Cost.** For those receipts' last week, another time under the same id still gets the first answer.
