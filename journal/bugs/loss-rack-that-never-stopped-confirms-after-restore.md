# A rack that never stopped confirmed after a restore

**Cause.** Only a catalog's first leader after an outage asked about restores, and silence passed for "none".

**Fix.** The leader [asks before every commit](../epochs.md), and needs answers.

**Test.** The case of this name.
