# A move from a site of two with one node down left the guests stopped

**Found by** a tester (a model).

**How it showed.** The move stopped the guests and stalled, with the flock served at neither site.

**Cause.** Its last snapshot needs the catalog's second copy, and nothing asked about that before the stop.

**Fix.** The move looks for that copy before each round and before the stop, and fails with the guests running.

**Test.** The case of this name.
