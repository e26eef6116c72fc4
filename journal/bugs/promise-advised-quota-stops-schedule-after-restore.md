# After a restore, a schedule stops at the advised quota

**Open.** It was a tester's lead, and was shown by another model. A schedule that keeps 3 under a quota of 5 stopped after a restore of the catalog. `show` named the quota.

**Cause.** Until the first `gc`, [the snapshots from before the restore are spared](loss-schedule-prunes-newer-copies-after-restore.md), and they keep their places.

**Why it stays.** Each way out breaks another promise, so none was built. Pruning them can lose the only copies of what the restore lost. Leaving them out of the count breaks the rule that a quota counts every snapshot.
Pruning newer ones early would have a quota delete what the rule keeps.

`gc` ends it, and the manual now says how much room to leave until then.

**Test.** The case of this name, which is expected to fail. It also runs that way out.
