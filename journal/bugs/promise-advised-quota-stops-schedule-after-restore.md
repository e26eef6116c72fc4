# After a restore, a schedule stopped at the advised quota

It was a tester's lead, and was shown by another model. A schedule that keeps 3 under a quota of 5 stopped after a restore of the catalog. `show` named the quota.

**Cause.** Until the first `gc`, [the snapshots from before the restore are spared](loss-schedule-prunes-newer-copies-after-restore.md), and they kept their places.

**Fix.** They get [the allowance that wrong dates have](hang-clock-steps-end-protection-at-advised-quota.md): a scheduled snapshot or its copy is let in if it lacks room only for what schedules must keep beyond their rules' counts.
Pruning is unchanged, `project ls` counts every snapshot, and any other snapshot is refused as before.

**What lost.** Pruning the spared ones can lose the only copies of what the restore lost. Pruning newer ones early would have a quota delete what the rule keeps.

**Test.** The case of this name, which now has the quota at the standby too.

**Cost.** Until the first `gc` the project can be [over `--snapshots`](promise-schedule-passes-snapshot-quota.md), by at most the number spared. Only an admin's restore can cause that.
