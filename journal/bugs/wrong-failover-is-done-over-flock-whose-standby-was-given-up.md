# A failover passed over a flock whose standby was given up

A tester (a model) found it.

**Cause.** The rule for skipping a flock with another standby did not ask whether that was gone.

**Fix.** A site that was given up counts as no standby, in schedules and in the lost site's list alike.

**Test.** The case of this name.
