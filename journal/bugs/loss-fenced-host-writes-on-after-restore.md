# A host from before a restore went on acknowledging writes

Found by the leads tester, a model. The host could reach the storage nodes but not the catalog. Its disk was fenced and
launched elsewhere, and it acknowledged about 100 more flushes.

**Cause.** A fence closes the segments that the catalog lists, and the backup did not list the one in use.

**Fix.** A storage node closes all its segments before it reports to a restored catalog. No flock is confirmed while two
storage nodes are silent, since a writer needs two.

**Test.** `cases/guests/loss-fenced-host-writes-on-after-restore.py`, and the model of a restored journal.

**Cost.** With two storage nodes down, restored flocks wait until one is started or removed, or until `promote --force`.
