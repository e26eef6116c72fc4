# Two restored sites overrule the true home

**Cause.** A restored home believed a partner that had been restored too, and had forgotten passing the flock on.

**Fix.** The partners of a restored site must answer too. See [the census](../census.md).

**Test.** The case of this name. It now also requires the job to name the missing pairing, and to end once that is made.
