# A schedule pruned one of its old snapshots as soon as `copy` brought it back

Found by a tester, a model. After an outage of the link, the standby has older `auto-…` snapshots than the home. A copy of one to the home ended `done`, and the home's schedule deleted it at once.

**Cause.** A schedule's rule covered every snapshot that had a schedule's name, however it came.

**Fix.** One that a copy brings to the flock's home is marked, and left to `prune` and `rm`. A schedule sends only away from the home, so somebody asked for it.

**Rejected.** Sparing whatever a `copy` names, at any site. The standby could not tell such a copy from the schedule's own.

**Test.** The case of this name.

**Cost.** A new field in the flock's record. The snapshot counts against the quota until it is deleted.
