# An evacuation's dry run is ready at a site that holds its flocks back

Open. **Found by** a tester (a model). The case of this name has the steps.

**Cause,** reasoned and not confirmed. The dry run does not look at the wait after an outage.

**What to try.** Have it ask what the run asks.
