# A schedule pruned just after a restore

**Found by** a tester (a model) of the operator's tools.

**How it showed.** The backup's outdated rule deleted a snapshot before the flock was confirmed.

**Cause.** Only the confirmation marked snapshots as spared. A standby, or a site whose flock had left, never marked any.

**Fix.** The restore records each flock's last snapshot. No schedule prunes up to that one until `gc`, or anything of an unconfirmed flock.

**Test.** `cases/moves/loss-schedule-prunes-before-restored-flock-is-confirmed.py`.

**Cost.** A restored standby keeps its old copies until `gc`.
