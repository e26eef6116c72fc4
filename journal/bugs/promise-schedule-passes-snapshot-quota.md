# A schedule can pass `--snapshots`

**Open.** It is the cost of two fixes, which let protection go on when [wrong dates](hang-clock-steps-end-protection-at-advised-quota.md) or
[a restored catalog](promise-advised-quota-stops-schedule-after-restore.md) make a schedule keep more than its rule counts. A model wrote the case.

**Why it stays.** Once the snapshots that must be kept fill the quota, the next one can only be refused, displace one of them, or pass the quota. The first two were both in the code:
refusing ended protection, and displacing [lost a day's snapshot](loss-slow-clock-replaces-yesterdays-snapshot.md) or [the only copies of lost work](loss-schedule-prunes-newer-copies-after-restore.md).

The excess ends when those snapshots age out, or at the first `gc`.

**Test.** The case of this name, which is expected to fail.
