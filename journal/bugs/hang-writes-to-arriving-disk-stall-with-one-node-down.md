# Writes to an arriving disk stalled with one node down

Found by a tester, a model. The fix of `wrong-stored-chunk-reported-absent` caused it.

**Cause.** That fix made every read wait for all of a chunk's nodes before it said "absent". A disk asks so whether a block has arrived,
and each such question took 20 s.

**Fix.** Reads of data presume again. Only `verify`, the survey for damage, exports and collection wait for certainty.

**Test.** `cases/moves/hang-writes-to-arriving-disk-stall-with-one-node-down.py`.

**Cost.** [A copy or a disk can again call a chunk lost](wrong-copy-calls-chunk-lost-after-rollback-and-death.md) when failures overlap.
