# A lost chunk is not fetched while one of its owners is down

**Open.** Found by a tester of the fixes, a model. A guest's read waited nearly 11 minutes, although the paired site had the chunk.

**Cause.** `pass` in `crates/flock/src/mend.rs` examines the flock before each fetch. That cannot be certain with an owner away, so the round ends before it asks the other site.

**Not yet tried.** Fetching the roots that the record of damage already names, which needs no certainty.

**Test.** `cases/hang-lost-chunk-is-not-fetched-while-a-node-is-down.py`, expected to fail.
