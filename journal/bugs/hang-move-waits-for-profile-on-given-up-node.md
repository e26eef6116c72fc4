# A move must neither wait for a profile nor drop it

**Cause.** Release 0.7.0 dropped the profile. Keeping it would have had moves refused.

**Fix.** A transfer leaves out a profile that the survey could not find. [Proof of absence](../proof-of-absence.md) has the design.

**Test.** `cases/moves/hang-move-waits-for-profile-on-given-up-node.py`.
