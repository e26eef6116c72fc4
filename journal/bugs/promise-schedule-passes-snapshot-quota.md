# A schedule passed its quota after clocks stepped back

**Found by** a tester (a model) of earlier fixes to the keep rules.

**How it showed.** With a step back on each of four days, it kept two snapshots of each, and the quota was waived.

**Cause.** Dates alone could not show that both were of one day.

**Fix.** Stamps do, so a schedule's later snapshot replaces the earlier. The waiver stays for doubts that stamps cannot settle, since protection would otherwise end. See [doubtful dates](../doubtful-dates.md).

**Test.** `cases/tenants/promise-schedule-passes-snapshot-quota.py`.

**Cost.** None measured.

**Earlier attempts.** Once the snapshots that must be kept fill the quota, the next one can only be refused, displace one of them, or pass the quota. Refusing [ended protection](hang-clock-steps-end-protection-at-advised-quota.md), and displacing [lost a day's snapshot](loss-slow-clock-replaces-yesterdays-snapshot.md) or [the only copies of lost work](loss-schedule-prunes-newer-copies-after-restore.md). So after [a restore](promise-advised-quota-stops-schedule-after-restore.md) a schedule can still pass its quota, until the first `gc`.
