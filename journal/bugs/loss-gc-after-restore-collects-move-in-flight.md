# The first `gc` deleted what a moved flock had yet to fetch

Found by the operator tester, a model. The flock ran at its destination, still arriving, when the source was restored.
After `gc` its reads stalled for good.

**Cause.** The move's pin was newer than the backup.

**Fix.** A restore opens a hold for each paired site, with a job that closes it once that site has all that it was
fetching. `job cancel` is the way past a lost site.

**Test.** `cases/storage/loss-gc-after-restore-collects-move-in-flight.py`.

**Not taken.** Pinning the roots that the other site names. That frees more, but still has to wait for its answer.

**Cost.** Nothing is freed until every paired site has answered. A new kind of job and a new letter, which 0.6.0 does
not read.
