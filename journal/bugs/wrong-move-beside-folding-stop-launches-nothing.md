# A move that overtook a stop's folds launched nothing

**Found** by reading.

**Cause.** A stop whose folds take over 10 s gives up the lock, and leaves the flock launched with every VM off. A flock whose guests have all powered off looks the same, and a move leaves those off. The stop then failed, since the flock had left.

**Fix.** Such a stop names itself in `stop_folding`. A move that finds the folds done ends that stop in its own transaction, and so sees a stopped flock.

**Test.** The case of this name. Three set-ups failed first. Pausing a site's only storage node stops its catalog too. A move that begins after the stop lets go of the lock between its rounds, so the stop usually wins. A connected client fails a stop and does not hold it up. The case now holds the move with a full host, the stop with its hook, and the folds with two of three storage nodes paused.
