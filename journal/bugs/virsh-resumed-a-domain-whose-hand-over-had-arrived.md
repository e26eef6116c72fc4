# A test saw `virsh resume` succeed at a live move's destination

`virsh_cannot_resume_a_domain_that_another_host_may_run` failed in CI at a load over 200, and had failed once in an earlier round.

**Cause.** The test polled for the step `handing over` and then cut the link, and so raced a letter that was 750 ms on its way. If the letter wins, the destination
takes the flock and opens its latch, as it must. In the failed run the source had refused `resume` a moment before, so only one host could run the guest. The agent opens a latch only for a launch, and the
destination has one only once it has taken the flock. That the letter won in that run is inferred, since its logs were not kept.

**Fix.** The emulator can deliver in steps: only what was due at the step before. The test takes a step only after it has seen that the source has not yet handed over,
so the letter cannot arrive, however slow the test is. Five other cuts in the tests of live moves had the same race, and use this too.

**What lost.** A longer round trip only makes the race rarer. Accepting a `resume` at a site that has the flock would pass without testing the latch there.

**Cost.** None in the product.

<!-- area: guests -->
