# A running node whose packs were deleted stays healthy

Open. **Found by** a tester (a model). The case of this name has the steps.

**Cause,** reasoned and not confirmed. It reads them through descriptors that it still has open.

**What to try.** Have the scrub look for each pack by name, and copy one that has gone.
