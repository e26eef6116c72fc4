# A failover waits for an unrelated site that has a partner of its own

Open. A tester (a model) found it while trying to break this release's fixes of plans.

**How it showed.** With the pairings east, west, north, south in a row and north down, west's failover of east failed, and named the step that gives north up.

**Cause.** It is the price of [closing a loss](loss-failover-trusts-pairings-heard-before-a-cut.md). South has promised west nothing, so it may have been paired with east during a cut, and have passed the flock to north.

**Left to try.** North refuses a flock that west holds, and that has been at a site outside the circle which north told west of, unless west answers.

**Test.** The case of this name, which is expected to fail.
