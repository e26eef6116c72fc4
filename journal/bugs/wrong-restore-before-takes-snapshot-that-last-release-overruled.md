# `restore --before` took a snapshot that a failover of 0.8.0 had overruled

**Found by** a tester (a model) of upgrades.

**How it showed.** After the upgrade and a failback, it put back what the fenced site had written, and `passed_over` was empty.

**Cause.** Only a recorded fork made a snapshot overruled, and 0.8.0 recorded none.

**Fix.** A site infers the fork where a promotion elsewhere ended a term of its own, which the terms or a `fenced-…` snapshot show. It lies at the last snapshot of that term that another site holds.

**Test.** The case of this name.

**Cost.** The promotion's time is unknown, so those snapshots are passed over for earlier times too. If the other site has deleted the one that it promoted, more are passed over than were overruled. They are named, and can be restored by name. One that crossed too late for the promotion is not found.
