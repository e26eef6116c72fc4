# A lost chunk was not fetched from a pair's older snapshot

Found by the tester "storage", a model.

**How it showed.** West had the chunk under Monday's map, and east asked for Tuesday's.

**Cause.** A repair was an ordinary transfer, which names data by its place in a map that both sites have.

**Fix.** What is still missing after that is asked for by fingerprint, 16 chunks at a time.

**Test.** `damage::a_lost_chunk_comes_from_a_pair_that_has_it_under_another_map`.

**Cost.** A new call, `link.wan.lend.v1`. It is outside the link's cap, with at most 2 MiB in flight.

<!-- area: storage -->
