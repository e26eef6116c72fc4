# A failover trusted a restored third site whose backup lacked the flock

**Found by** a tester (a model) of restores, on a build from before the fix of [this bug](loss-failover-trusts-restored-site-that-passed-flock-on.md), which has the cause and the fix.

**How it showed.** A flock went from east through west to north while south was down. West was restored from a backup without the flock, and told south's failover that it had never had it. South and north both wrote.

**Wrong guess.** It was reported as a way round that fix. The case passes with that fix alone, so nothing was changed for it.

**Test.** The case of this name.
