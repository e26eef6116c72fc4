# A stand-in counted a chunk as lost after handing it over

Found by a model, with a new test. A stand-in's copy gave read errors for a while, and no owner had one. It then read again and reached all three owners, but the stand-in went on reporting `lost_chunks` of 1.

**Cause.** A loss was forgotten when the node was found to hold the chunk. The hand-over deleted it first.

**Fix.** A hand-over forgets the loss of each chunk that a holder has acknowledged.

**Test.** `a_stand_in_keeps_a_chunk_that_it_cannot_read_and_hands_over_those_after_it` in `crates/site/src/tests/stand_ins.rs`.

**Cost.** None.

<!-- area: storage -->
