# Rules that 0.9.0 narrowed pruned a former standby's history

**Found by** reading. With the case, a move and a promotion each deleted all of west's five or six snapshots.

**Cause.** A site [spares](../narrower-rules.md) what new rules would delete when it stores them. West had stored these under 0.9.0, and pruned by them once it became the home.

**Fix.** A site that becomes the home under rules in which it had no part counts its snapshots. If it has more than they keep, it spares them all.
Sparing them every time would leave a whole history behind on each return of a flock.

**Test.** The case of this name.
