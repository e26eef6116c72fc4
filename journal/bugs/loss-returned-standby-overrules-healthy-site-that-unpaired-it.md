# A returned standby overruled a site that had unpaired it

A tester (a model) found it while trying to break this release's fixes of plans.

**How it showed.** North gave up a west that was down, and took east's flock. West returned and failed east over.

**Cause.** The first fix of `loss-failover-trusts-pairings-heard-before-a-cut` let north's promise outlast west's restart, though the unpairing had ended it.

**Fix.** A link node again rules no site out until it has reached the lost one itself.

**Test.** The case of this name.

**Cost.** After a restart, every third site must answer. A west that was only cut off when north gave it up is still misled.
