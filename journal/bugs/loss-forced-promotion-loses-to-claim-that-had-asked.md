# A forced promotion could lose to a claim that had just asked

**Found by** the model of restores, as a limit of [the census](../census.md).

**How it showed.** It was never seen on real sites. A `promote --force` between a census's last answer and its commit could get the lower term, and be fenced.

**Cause.** The asked site did not know what term the claim would take. A restored site's is far above any other.

**Fix.** The second round names that count of promotions, and the asked site promotes only above it.

**Test.** `a_forced_promotion_outranks_a_claim_that_has_had_its_last_answer`.

**Cost.** One more read for each claim.

<!-- area: homes -->
