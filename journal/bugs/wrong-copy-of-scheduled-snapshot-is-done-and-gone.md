# A schedule pruned one of its old snapshots as soon as `copy` brought it back

Found by a tester, a model. After an outage of the link, the standby has older `auto-…` snapshots than the home. A copy of one to the home ended `done`, and the home's schedule deleted it at once.

**Cause.** A schedule's rule covered every snapshot that had a schedule's name, however it came.

**Fix.** One that a copy brings to the flock's home is marked, and left to `prune` and `rm`. A schedule's own copy [is never marked](promise-restored-site-keeps-scheduled-copy-for-good.md).

**Rejected.** Sparing whatever a `copy` names, at any site. A scheduled snapshot that is sent to the standby by hand would stay there for good, against the rule and the quota.

**Test.** The case of this name.

**Cost.** A new field in the flock's record. The snapshot counts against the quota until it is deleted.
