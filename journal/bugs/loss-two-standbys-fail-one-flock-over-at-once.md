# Two standbys promoted one flock at once

A model found it by reading the code, and the known issues listed it.

**How it showed.** West and north failed east over together, and each promoted all eight flocks.

**Cause.** Each asked the other before either had promoted.

**Fix.** Each also asks whether the other's failover is still at work on the flock. See [the design](../failover-evidence.md#two-failovers-at-once).

**Test.** The case of this name.

**Cost.** One more round trip before a promotion, where there are third sites.
