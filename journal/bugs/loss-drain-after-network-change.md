# A drain killed a guest whose network had been revoked

Found by the tester "guests", a model. After `network revoke`, `node drain` paused the guest, failed, and killed both of
its QEMUs.

**Cause.** `vms::assign` checked the grants for every VM that it gave a host, also for one that lay paused in a berth.
The failed job then gave up all berths.

**Fix.** A paused guest takes its cards from its berth, and nothing can refuse it. A job that has berths assigns no
other VM, whose refusal would have the same effect.

**Test.** `cases/tenants/loss-drain-after-network-change.py`, which needs a bridge.

**Cost.** None.
