# After a restore, the standby pruned by a rule that the home had lost

Found by the `operator` tester, a model.

**How it showed.** The home showed its backup's `--keep-last 100`, while the standby went on with a later 2.

**Cause.** The standby takes only a later plan, and nothing took the later one back to the home.

**Fix.** The answer to the restored home's notice brings it. The home takes it with the larger of each count, so that neither site prunes what either rule keeps. Imposing the backup's plan was rejected, since that may be the one that keeps fewer.

**Test.** `a_restored_home_keeps_what_its_backups_rule_or_a_later_one_keeps` in `crates/flock/src/protect/tests.rs`.

**Cost.** The rule may keep more than was last asked for, until `protect` is run again.

A second reader found that the quick test covers only part of the cause, so `cases/homes/loss-standby-prunes-by-lost-rule-after-restore.py` stays too.
