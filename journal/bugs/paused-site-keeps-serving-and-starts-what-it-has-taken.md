# An outage at the standby does not hold up what it serves or takes

It guards against [asking after an outage](../asking-after-an-outage.md) where no failover can have happened.

**Test.** The case of this name.
