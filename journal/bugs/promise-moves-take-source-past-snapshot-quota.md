# Moves left their source over its snapshot quota

**Found by** a tester (a model) of the record of requests.

**How it showed.** Three moves left 6 snapshots under a quota of 3.

**Cause.** A flock may leave whatever its quota, and its last snapshot stayed.

**Still open.** A source that was over its quota deleted that snapshot once the move was done. That passed the case, but
[lost flushed writes](loss-full-quota-leaves-moved-writes-to-destination-alone.md), which is worse, so it was undone.
Not counting that snapshot against the quota has not been tried.

**Test.** `cases/promise-moves-take-source-past-snapshot-quota.py`, which is expected to fail.
