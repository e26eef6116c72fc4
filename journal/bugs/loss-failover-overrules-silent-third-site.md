# A failover overruled a silent third site

A tester (a model) of plans and protection showed it. The manual had admitted it.

**How it showed.** A flock moved from east to north while west was down. East was lost, and north paused during `site failover east west`. West promoted
its stale copy, and north was fenced.

**Cause.** The fix of `loss-failover-takes-flock-that-moved-to-third-site` asked third sites, but turned their silence into a note.

**Fix.** The flock fails, and the error names `site unpair --force` for a site that is lost too. A site that no chain of pairings joins to the lost one
need not answer. [What a failover may take](../failover-evidence.md) says why nothing better can be known.

**Tests.** The case of this name and `failover-is-refused-until-silent-site-is-given-up`.

**Cost.** Where three sites are all paired, a failover with two of them silent needs one more command.
