# A host could not tell new voters that their leader was paused

`promise-write-waits-for-election-when-leader-is-paused` failed in one run of CI of three: a write waited 1.29 s. The leader had been paused within a second of seating the other voters, which heard from the host a second late.

**Cause,** by the logs and the code. A host learns the voters from its heartbeats, so it knew of nobody to tell.

**Fix.** While it knows of fewer than three, it tells the nodes that have the catalog role. The failure was not reproduced.

<!-- area: catalog -->
