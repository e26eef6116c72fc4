# A failover passes over a flock whose standby was given up

Open. **Found by** a tester (a model). The case of this name has the steps.

**Cause,** reasoned and not confirmed. The rule for skipping a flock with another standby does not ask whether that is gone.

**What to try.** Count a site that was given up as no standby.
