# An old failure that expired hid a new one from the alert

Found by a tester of the fixes, a model, from another's lead, with Prometheus and the shipped rules.

**Cause.** `FlockshiftJobFailed` looked for a rise in the number of failed jobs on record, which also falls as they are pruned.

**Fix.** A new gauge counts the jobs that failed in the last 30 minutes, and the alert reads that.

**Test.** `cases/tenants/wrong-expiring-failure-hides-new-one-from-alert.py`.

**Cost.** The new rule is silent for a site that still runs 0.6.0, so install the rules after the upgrade.
