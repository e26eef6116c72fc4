# A boot profile on a given-up node was dropped

**Cause.** The survey dropped each profile that it could not find.

**Fix.** It drops one only on proof. Until then the profile stays pinned, and transfers leave it out. [Proof of absence](../proof-of-absence.md) has the design.

**Test.** `cases/guests/promise-boot-profile-on-given-up-node-is-dropped.py`.
