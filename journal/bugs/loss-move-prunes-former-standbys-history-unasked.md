# A move pruned a former standby's history unasked

**Found by** a tester (a model).

**Cause.** Rules that were narrowed with no standby followed the flock to a site that was never counted.

**Fix.** A plan says where its deletions were agreed, and every other site spares what it would lose. See [Narrower rules](../narrower-rules.md).

**Test.** The case of this name.
