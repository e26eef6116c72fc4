# Moves left their source over its snapshot quota

**Found by** a tester (a model) of the record of requests.

**How it showed.** Three moves left 6 snapshots under a quota of 3.

**Cause.** A flock may leave whatever its quota, and its last snapshot stayed.

**Fix.** A source that is over its quota deletes that snapshot once the move is done.

**Test.** `cases/promise-moves-take-source-past-snapshot-quota.py`.

**Cost.** That site's newest copy of the flock is then older. A flock with a schedule keeps it, and can still be one over.
