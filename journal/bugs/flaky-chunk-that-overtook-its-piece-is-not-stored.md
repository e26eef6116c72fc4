# A chunk that overtook its piece was not stored

`loss-source-lost-while-flock-arrives` failed once in CI: a block that the guest had read became a hole. Sixty more runs passed, so the cause is from reading.

**Cause.** A chunk that overtakes a slow piece went to the guest at once, but to storage only with that piece. If the source died first, it was never stored.

**Fix.** It is stored as soon as it has come.

**Cost.** Such a chunk is usually put twice.

**Test.** Only that case, which seldom meets the race.

<!-- area: storage -->
