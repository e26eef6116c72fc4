# A restored standby forgot that it had passed a flock on

**Found by** a tester (a model) of restores. No release has the shortcut that caused it.

**How it showed.** A flock went from east through west to north. West was restored, cut off, and failed east over.

**Cause.** It ruled north out because every way there led through itself, and its backup showed no such move.

**Fix.** A record from a backup rules nobody out until the lost home has sent a newer snapshot. That shows that it was still the home after the restore, and brings its list of holders.

**Option that lost, unbuilt.** Waiting for each partner's recap is not enough: [one that has deleted its copy says nothing](loss-restored-standby-never-hears-that-flock-went-further.md).

**Test.** The case of this name.

**Cost.** From a standby's restore until a flock's next copy, its failover waits for every silent site.
