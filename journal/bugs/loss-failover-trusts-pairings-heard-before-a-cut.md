# A failover trusts pairings that it heard before a cut

Open. A tester (a model) showed it while trying to break [the failover's rules](../failover-evidence.md), which had foreseen it.

**How it showed.** West was cut off from east and north. The operator paired those two, evacuated east to north, and then failed east over at west. West
took north for a site that could not have the flock.

**Cause.** Two rules conflict. A flock that a silent site may have must fail, and one that it cannot have must not wait. West sees the same thing whether
an unrelated north is down or has just been paired: nothing.

**Tried.** Trusting only what a node has asked since it started covers a standby that was down, but not one that was cut off. An age limit was rejected: a real failover
comes minutes after the loss, so it would end the exception in practice, and keep it only for tests.

**Left to try.**

- Make every paired site answer. That closes it, and deletes half of `third_sites.rs`. Any unrelated outage would then block a failover until that site is given up.
- Have the source refuse to hand a flock over along a pairing of which its copies' holders have not heard. That keeps both rules, but blocks an evacuation
  to a new site while the standby is down, and needs the operator's way round that.

**Test.** The case of this name, which is expected to fail.
