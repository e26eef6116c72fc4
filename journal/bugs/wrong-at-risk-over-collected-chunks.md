# A site stayed `at_risk` over chunks that it had collected

Found by the tester "storage", a model.

**How it showed.** A node returned without a pack whose chunks the others had swept.

**Cause.** `status` counted every copy that could not be replaced, needed or not.

**Fix.** Such copies count only until the survey that they start has ended. The node records the loss before it counts them, so no
moment looks healthy in between. The seals are still voided.

**Test.** `a_lost_chunk_that_nothing_needs_leaves_the_site_healthy` in `crates/site/src/tests/faults.rs`.

**Cost.** None.
