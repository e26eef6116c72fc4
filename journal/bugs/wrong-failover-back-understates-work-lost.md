# A failover back understated the lost work

**Found by** a tester (a model) of plans and protection.

**How it showed.** `copy_age_s` and `work_lost_s` were under a second while 14 s of the new home's work were lost.

**Cause.** They counted from the fenced site's own last snapshot.

**Fix.** `Flock::has_work_until` counts an overruled snapshot from the one that was promoted. See [sound snapshots](../sound-snapshots.md).

**Test.** `cases/homes/wrong-failover-back-understates-work-lost.py`.

**Cost.** None measured.
