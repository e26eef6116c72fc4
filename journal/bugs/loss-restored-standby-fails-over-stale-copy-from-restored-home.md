# A restored standby failed over a stale copy that its restored home had sent

Found by a model that studied the losses of 0.9.0.

**Cause.** A restored standby doubted its former partners only until the lost home had sent a newer snapshot. A home that was restored too can send one of a flock that has left.

**Fix.** A former partner stays on [the list of sites](../list-of-sites.md), which no restore shortens.

**Test.** The case of this name.
