# An import that read only zeros was ended as idle

Found by the tester "reports", a model. After an hour of zeros from a source that reports no holes, the site ended the import. Every retry did the same.

**Cause.** Zeros and repeated spans need no request, and only requests renewed the lease.

**Fix.** In each minute in which it has read anything, the client sends an empty `branches` request. A client that is stuck sends none, so it still cannot hold space for ever.

**Test.** `cases/disks/hang-import-of-long-zero-run-is-ended-as-idle.py`, which steps the clocks of real processes.

**Cost.** One small request a minute. The protocol is unchanged.
