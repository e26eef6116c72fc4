# An evacuation ended protection at the advised quota

**Found by** a tester (a model) of plans and protection.

**How it showed.** After an evacuation and its failback, every scheduled copy failed on the quota.

**Cause.** Each move kept its last snapshot at both sites for good.

**Fix.** A schedule with under two spare places clears ended moves' snapshots that a sound one has followed. Clearing them always was rejected, since a project with room has no reason to lose them.

**Test.** `cases/homes/promise-advised-quota-ends-protection-after-evacuation.py`.

**Cost.** Such a project loses those snapshots.
