# A restored standby failed over without asking a partner that its backup lacked

**Found by** a tester (a model) of restores.

**How it showed.** East was evacuated to north. West was restored to before it met north, and failed east over. Both wrote.

**Cause.** A failover asked only the sites that are paired now.

**Fix.** It fails a flock while a site that was paired after the backup is neither paired again nor given up. For a flock whose record is still the backup's, so does any site that was ever paired.

**Test.** The case of this name, and `loss-restored-standby-fails-over-without-asking-former-partner`.

**Cost.** After a restore, a site that was unpaired long ago must be paired or given up too, as for a `confirm` job.
