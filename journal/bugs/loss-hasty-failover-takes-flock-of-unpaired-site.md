# `--even-if-up` took the flock of an unpaired site, which then ran it again

Found by [the simulation of four sites](../random-disasters.md), in seed 68.

**Cause.** The option skipped the check that the lost site is paired or given up. A site that returns [asks only its partners](../asking-after-an-outage.md), and this one had none.

**Fix.** Every failover makes that check. `promote --force` [has one too](loss-forced-promotion-takes-flock-of-unpaired-site.md).

**Test.** The case of this name.
