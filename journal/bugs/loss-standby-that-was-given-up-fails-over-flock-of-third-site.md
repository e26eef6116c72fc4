# A standby that a third site had given up failed over a flock which that site took

A model found it by reading. West is cut off. The operator gives it up at north, pairs north with east and evacuates east there. Then the operator fails east over at west after all.

**Cause.** West passed over a silent north on the strength of north's promise, which `site unpair --force` had ended. It was kept open in 0.9.0, since west sees the same when an unrelated north is down, and the failover then had to go ahead.

**Fix.** That promise is withdrawn. North is on [west's list](../list-of-sites.md), and must answer or be given up. A site that joins after west was given up is still unknown there, which the limits say.

**Test.** The case of this name.
