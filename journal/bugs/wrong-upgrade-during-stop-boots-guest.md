# An upgrade during a stop booted a guest that had shut down

**Found** by reading, and not reproduced on a cluster.

**Cause.** Up to 0.7.0 a stop told the host directly and stored no want. An upgraded agent took the missing want for "run".

**Fix.** A guest that was obeying such a stop waits for its turn, and no turns are given while a stop, a drain or a move's halt has the flock's lock. If the stop was given up, the guest gets its turn.

**Test.** `a_guest_that_obeyed_an_earlier_releases_stop_boots_only_once_it_is_wanted` covers the host. The link node's half has none.

<!-- area: guests -->
