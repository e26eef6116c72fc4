# A schedule prunes one of its old snapshots as soon as `copy` brings it back

**Open.** Found by a tester, a model. After an outage of the link, the standby has older `auto-…` snapshots than the home. A copy of one to the home ends `done`, and the home's schedule deletes it at once.
Three such copies failed instead. The standby keeps its own, and with `protect --off` first the copy stays.

**Cause.** A schedule's rule covers every snapshot that has a schedule's name, however it came.

**Why it stays.** No fix was built. The snapshot was committed, and its owner's own rule deletes it. Sparing whatever a `copy` names would keep for good each scheduled snapshot that is sent by hand, against that rule and the quota.
Refusing the copy would break one that the manual allows.

**Test.** The case of this name, which is expected to fail.
