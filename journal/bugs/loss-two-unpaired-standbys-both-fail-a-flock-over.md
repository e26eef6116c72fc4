# Two unpaired standbys both failed a flock over

A tester (a model) found it while trying to break this release's fixes of plans.

**How it showed.** West and north, each paired only with east, held copies made by hand. Both failed east over, and both ran the flock.

**Cause.** A failover asks only the sites that its own is paired with.

**Fix.** Except at its standby, a flock fails while one of its known holders is neither paired nor given up.

**Cost.** Such a failover needs one more command.

**Test.** The case of this name.
