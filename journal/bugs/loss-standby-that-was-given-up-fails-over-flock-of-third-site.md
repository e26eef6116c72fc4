# A standby that a third site has given up can fail over a flock which that site took

Open, with no fix possible. A model found it by reading.

**How it shows.** West is cut off. The operator calls it gone for good at north, pairs north with east and evacuates east there. Then the operator fails east over at west after all, and both run the flock.

**Cause.** `site unpair --force` ends north's promise, and west cannot hear of that.

**Why it stays.** [West sees just what it would](../failover-evidence.md#what-no-design-gives) if east and an unrelated north were both down, when the failover must go ahead. If north kept its promise instead, no flock of a standby that is truly lost could ever move there.
It takes a false word from the operator, as `--lost` for a running node does.

**Test.** The case of this name, which is expected to fail.
