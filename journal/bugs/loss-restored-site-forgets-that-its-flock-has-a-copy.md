# A restored site forgot that its flock had a copy, and ran it after a failover

**Found by** a tester (a model). Two sites confirmed writes.

**Cause.** After an outage, a flock with no copy starts unasked. East's restore forgot the copy, west had deleted it and so did not mention it, and west's own restore brought it back.

**Fix.** A flock that a restore has confirmed, or that was ever promoted, counts as having a copy.

**Test.** The case of this name.
