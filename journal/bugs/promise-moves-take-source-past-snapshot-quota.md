# Moves left their source over its snapshot quota

**Found by** a tester (a model) of the record of requests.

**How it showed.** Three moves left 6 snapshots under a quota of 3.

**Cause.** A flock may leave whatever its quota, and its last snapshot stayed.

**Fix.** The flock's record names that snapshot, which does not count while the flock is away. A move back needs room for it, as before.

**Failed attempt.** A source that was over its quota deleted that snapshot once the move was done. That passed the case, but
[lost flushed writes](loss-full-quota-leaves-moved-writes-to-destination-alone.md), so it was undone.

**Rejected, unbuilt.** Telling the snapshot by its name needs no field, but stored totals have counted the old ones, and would stay too high.

**Test.** The case of this name.

**Cost.** A project can hold one snapshot beyond its quota for each flock that has left. A promotion makes that one count, and is not refused for it.
