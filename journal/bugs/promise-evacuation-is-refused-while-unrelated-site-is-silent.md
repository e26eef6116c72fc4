# An evacuation along a new pairing was refused while an unrelated site was silent

**Found by** a model that compared the manual's promises with 0.8.0's. [The fix of a loss](loss-failover-trusts-pairings-heard-before-a-cut.md) caused it.

**Cause.** The destination waited until all of its partners had heard of the pairing from itself, if any third site had held the flock.

**Fix.** It waits only for those that have held this flock, and tells them [by way of any other partner](../detours.md).

**Test.** The case of this name.

**What stays.** It is refused while no site reaches a partner of the destination that has held the flock. [No design](../failover-evidence.md#what-no-design-gives) allows that beside a single writer and a failover that passes over unrelated sites.
