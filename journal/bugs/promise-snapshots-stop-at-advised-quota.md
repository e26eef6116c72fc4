# Scheduled snapshots stopped at the advised quota

Found by the `newcomer` tester, a model.

**How it showed.** With room for two more snapshots than the schedule keeps, every snapshot was refused once the standby was unreachable.

**Cause.** Those two places go to the standby's newest and the one being copied, and a new snapshot was counted before the one that it displaces was pruned.

**Fix.** The transaction that lists a scheduled snapshot also prunes, before the quota is checked. Pruning ahead of the cut was rejected, since a cut that fails would leave fewer than the rule keeps.

**Test.** `cases/tenants/promise-snapshots-stop-at-advised-quota.py`.

**Cost.** None known. Speed was not measured.
