# Two unpaired standbys both fail a flock over

Open. A tester (a model) found it while trying to break this release's fixes of plans.

**How it showed.** West and north, each paired only with east, held copies made by hand. Both failed east over, and both ran the flock.

**Cause.** A failover asks only the sites that its own is paired with.

**Left to try.** Fail a flock with no schedule while one of its known holders is neither paired nor given up. Every hub with two spokes would then need one more command in a disaster.

**Test.** The case of this name, which is expected to fail.
