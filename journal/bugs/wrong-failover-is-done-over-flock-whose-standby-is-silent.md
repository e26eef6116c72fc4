# A failover was done over a flock whose standby was silent

The closing runs of 0.10.0 left it, with no script. The flock ran nowhere, and its row was `skipped`.

**Cause.** No answer from the other standby counted as its word that it would take the flock.

**Fix.** The row fails unless that site says so.

**Cost.** Such a failover waits up to 8 s for the silent site, as its other flocks did already.

**Test.** The case of this name.
